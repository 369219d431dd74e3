"""A closed run's folder is renamed on every shard."""

import numpy as np

import tidepool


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
    assert all(list(tmp_path.glob(f"{shard}/jet/r/*/steps/*/*")) for shard in "ab")
    names = "r", "kept", "final", "again", "and-again"  # Their pointers' keys hash to both shards.
    for old, new in zip(names, names[1:]):
        for folder in list(tmp_path.glob(f"?/jet/{old}")):
            folder.rename(folder.with_name(new))
        assert values(new) == list(range(20))
