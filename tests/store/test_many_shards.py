"""A store of many folders costs a helper no more descriptors than it reserves."""

import os

from support.processes import wait_until
from support.sized_runs import write_step


def descriptors(pid):
    return len(os.listdir(f"/proc/{pid}/fd"))


def test_a_helper_on_many_shards_keeps_within_the_descriptors_that_it_reserves(make_pool, connect, tmp_path):
    pool = make_pool(3, "--store", "shards://" + "|".join(f"{tmp_path}/s{shard}" for shard in range(32)))
    client, pids = connect(pool.file), pool.helper_pids().values()
    for job in range(100):
        sim = client.open(f"case{job}", writer=0, writers=1)
        write_step(sim, 0)
        sim.finish(0, 60)
        wait_until(lambda: max(map(descriptors, pids)) < 1000, 3, f"descriptors to be free after job {job}")
