"""`down` where others have a hand in a local pool's folder."""

from support.processes import kill_and_wait


def test_down_does_not_start_a_dead_helper_beside_those_that_refuse_it(make_pool):
    """Those of another release refuse it as those with another key do."""
    pool = make_pool(5)
    kill_and_wait([pool.helper_pids()["h0002"]])
    key = pool.settings()["key"]
    pool.file.write_text(pool.file.read_text().replace(key, key[::-1]))
    assert "all are started again" in pool.run("down", "--timeout", 20).stderr
    assert not pool.pids()


def test_no_other_account_can_take_the_lock_of_commands(make_pool):
    assert (make_pool().file.parent / "command.lock").stat().st_mode & 0o077 == 0


def test_a_link_in_place_of_that_lock_is_not_followed(make_pool, tmp_path):
    pool = make_pool()
    pool.down()
    lock = pool.file.parent / "command.lock"
    lock.unlink()
    lock.symlink_to(tmp_path / "elsewhere")
    done = pool.run("migrate", check=False)
    lock.unlink()
    assert "command.lock" in done.stderr and not (tmp_path / "elsewhere").exists()
