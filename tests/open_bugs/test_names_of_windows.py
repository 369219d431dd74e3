"""A run's name is used again."""

import shutil

import tidepool
from open_bugs.expecting import expect, open_bug
from support.processes import wait_until
from upkeep.test_windows import put_number, write


@open_bug("shards have no rename, so the earlier run's windows keep the name")
def test_a_run_s_name_gives_its_own_windows_on_shards(make_pool, tmp_path):
    shards = f"shards://{tmp_path}/a|{tmp_path}/b"
    pool = make_pool(3, "--store", shards)
    pool.store = shards
    for first in 0, 10:
        for folder in tmp_path.glob("?/again"):
            shutil.rmtree(folder)
        wait_until(write(pool.up(), "again", range(4), lambda step, n: put_number(step, n + first)).closed)
        pool.down()
        pool.run("upkeep", "again")
    expect(tidepool.results(shards).run("again.over4", "0")[0]["u_mean"][0] == 11.5, "the earlier run's mean")
