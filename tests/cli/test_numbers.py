"""Whole numbers on the command line are decimal, however they are padded."""

import json
import re

import pytest

import tidepool
from reader.sample import write_store
from support.build import run_tidepool


def options_of_type(pattern):
    commands = re.findall(r"^  (\w+)  ", run_tidepool("--help").stdout.partition("For users:")[2], re.M)
    return [(command, option) for command in commands
            for option in re.findall(rf"^  (--[\w-]+) {pattern}", run_tidepool(command, "-h").stdout, re.M)]


def test_padded_step_numbers_name_the_same_steps(tmp_path):
    store = write_store(tmp_path / "store")
    first = store, "jet", "--run", "first"
    assert json.loads(run_tidepool("show", *first, "--step", "000050", "--json").stdout)["step"]["step"] == 50
    done = run_tidepool("export", *first, "--from", "-0009", "--to", "0100", "--zarr", tmp_path / "out")
    assert "Wrote 3 steps" in done.stdout
    run_tidepool("rm", *first, "--before", "0101")
    assert tidepool.results(store).run("jet", "first").steps() == [150]


def test_padded_counts_and_sizes(make_pool):
    pool = make_pool(0)
    assert "--helpers 10" in pool.refusal("up", "--min", "03", "--max", "009", "--helpers", "010")
    # One byte too few, where octal would fail to convert.
    assert "1048575 not in range" in pool.refusal("up", "--staging-limit", "01048575")
    assert "1022976 not in range" in pool.refusal("up", "--staging-limit", "0999KiB")


@pytest.mark.parametrize("text, cause", [
    ("0x10", "whole decimal number"), ("", "whole decimal number"), ("9" * 20, "too large")])
def test_every_option_refuses_what_is_not_a_decimal_number(text, cause):
    options = options_of_type("U?INT")
    assert {("rm", "--before"), ("generate", "--seed"), ("helper", "--staging-limit")} <= set(options)
    for command, option in options:
        done = run_tidepool(command, option, text, check=False)
        assert done.returncode != 0 and cause in done.stderr, (command, option, done.stderr)


def test_only_a_fill_value_may_be_nan():
    options = set(options_of_type("FLOAT")) - {("generate", "--fill-value")}
    assert {("up", "--idle-time"), ("down", "--timeout"), ("verify", "--max-stall")} <= options
    for command, option in options:
        done = run_tidepool(command, option, "nan", check=False)
        assert done.returncode != 0 and f"{option}: expected a number" in done.stderr, (command, done.stderr)


def test_a_negative_count_does_not_wrap_around():
    assert "not negative" in run_tidepool("generate", "--seed", "-1", check=False).stderr
