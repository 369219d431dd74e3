"""The blocks of a burst share pieces and queues, and must not wait for one slow disk."""

import pytest

from faults.history.checker import check_answers, check_times
from faults.history.workload import BRISK
from faults.rig.shim import Call
from faults.test_heavy_load import attempts_by_block

RANKS = 1000


@pytest.mark.parametrize("encode", ["auto", "helper"])
@pytest.mark.parametrize("delay_s", [0.3, 600])
def test_one_disk_is_slow_in_a_burst_of_small_blocks(make_drill, delay_s, encode):
    drill = make_drill(4)
    site = drill.site
    drill.simulation(BRISK).spawn()  # So that no helper is idle.
    drill.start()
    victim = site.in_role("holder", BRISK.name)
    victim.shim.set(Call.SYNC, f"{victim.dir}/", delay_s=delay_s)
    record = site.dir / "record.tsv"
    options = f"--simulations 1 --ranks {RANKS} --block 8x8x16 --steps 1 --encode {encode}"
    site.run("generate", "--record", record, *options.split())
    site.mend_files()
    drill.finish()
    blocks = attempts_by_block(record)
    assert len(blocks) == RANKS
    for attempts in blocks.values():
        assert not [*check_answers(attempts), *check_times(attempts, one_fault=True)]
    site.run("verify", "--record", record)
