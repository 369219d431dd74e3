"""A closed run's folder is renamed on every shard."""

import numpy as np

import tidepool
from open_bugs.expecting import BugShown, open_bug


@open_bug("a file's shard is chosen by its whole key, with the run's name")
def test_a_closed_run_can_be_renamed_on_shards(make_pool, tmp_path):
    shards = f"shards://{tmp_path}/a|{tmp_path}/b"
    pool = make_pool(3, "--store", shards)
    with tidepool.connect(pool.file) as client:
        sim = client.open("jet", "r", writer=0, writers=1)
        for number in range(20):
            with sim.step(number) as step:
                step.put("u", np.full(4, number))
        sim.finish(19)
    pool.down()

    def values(name):
        return [tidepool.results(shards).run("jet", name)[number]["u"][0] for number in range(20)]

    assert values("r") == list(range(20))
    for folder in list(tmp_path.glob("?/jet/r")):
        folder.rename(folder.with_name("kept"))
    try:
        assert values("kept") == list(range(20))
    except (KeyError, tidepool.Error) as error:
        raise BugShown(error) from error
