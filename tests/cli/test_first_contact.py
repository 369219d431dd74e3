"""What somebody types before reading the manual."""

import importlib.metadata

from support.build import run_tidepool


def test_the_program_alone_lists_its_commands():
    done = run_tidepool(check=False)
    assert done.returncode == 2
    assert done.stderr == run_tidepool("--help").stdout


def test_a_misspelt_command_is_named():
    done = run_tidepool("statsu", "pool", check=False)
    assert done.returncode != 0
    assert "statsu" in done.stderr


def test_the_version_is_that_of_the_python_package():
    assert run_tidepool("--version").stdout == f"tidepool {importlib.metadata.version('tidepool')}\n"


def test_a_stopped_pool_names_a_helper_once(pool):
    pool.down()
    assert pool.refusal("status").count("127.0.0.1") == 1
