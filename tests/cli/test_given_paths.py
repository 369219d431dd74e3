"""Paths that are links, begin with a tilde, or lead to a folder that has gone."""

import os
import tomllib

from support.build import run_tidepool


def test_a_token_that_is_issued_through_a_link_names_the_pools_store(make_pool, tmp_path):
    pool = make_pool()
    (tmp_path / "pool.toml").symlink_to(pool.file)
    run_tidepool("token", tmp_path / "pool.toml", "ann", "--output", tmp_path / "ann.toml")
    store = tomllib.loads((tmp_path / "ann.toml").read_text())["store"]
    assert store == str(pool.store), store


def test_a_store_under_a_tilde_is_in_the_home_folder_or_refused(make_pool, tmp_path):
    done = make_pool(0).run("up", "--helpers", 3, "--store", "~/results", check=False, cwd=tmp_path,
                            env={**os.environ, "HOME": str(tmp_path)})
    assert not (tmp_path / "~").exists(), "a folder named ~ was made"
    assert "~" in done.stderr if done.returncode else (tmp_path / "results").exists()


def test_up_starts_without_a_plugin_folder_that_has_gone(make_pool, tmp_path):
    plugins = tmp_path / "analyses"
    plugins.mkdir()
    pool = make_pool(3, "--plugin-dir", plugins)
    plugins.rmdir()
    pool.kill()
    done = pool.run("up", check=False)
    assert done.returncode == 0, done.stderr
    assert str(plugins) in pool.run("up", "--plugin-dir", plugins, check=False).stderr
