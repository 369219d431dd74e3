"""`tidepool generate` adds large aligned bursts, so that the faults meet queues."""

import signal
import subprocess

import pytest

from faults.history.checker import check_answers, check_times
from faults.history.record import BUSY, IN_DOUBT, SAVED, Attempt
from faults.rig.shim import Call
from support.build import TIDEPOOL
from support.processes import wait_until

# Each case sends a gigabyte. On a shared disk, no helper would be healthy.
pytestmark = pytest.mark.whole_machine

RANKS, STEPS = 24, 5
OUTCOMES = {"saved": SAVED, "busy": BUSY, "in_doubt": IN_DOUBT}


def attempts_by_block(record):
    """From the columns that docs/load-testing.md lists."""
    blocks = {}
    for line in record.read_text().split("\n")[:-1] if record.exists() else []:
        kind, *columns = line.split("\t")
        if kind == "attempt":
            simulation, step, rank, variant, _, _, began, ended = map(int, columns[:8])
            outcome = OUTCOMES.get(columns[8], "error")
            attempt = Attempt(step, rank, variant, began / 1e6, ended / 1e6, outcome)
            blocks.setdefault((simulation, step, rank), []).append(attempt)
    return blocks


def pause(site, victim):
    victim.signal(signal.SIGSTOP)


def slow_link(site, victim):
    site.network.throttle(victim.host, "100mbit")


def cut_from_peers(site, victim):
    site.network.cut(victim.host, others=range(1, 10))


def slow_disk(site, victim):
    victim.shim.set(Call.SYNC, f"{victim.dir}/", delay_s=0.3)


@pytest.mark.parametrize("encode, uplink", [
    ("auto", "shared"), ("helper", "shared"), pytest.param("rank", "private", marks=pytest.mark.slow)])
@pytest.mark.parametrize("fault", [
    pause, *(pytest.param(fault, marks=pytest.mark.slow) for fault in (slow_link, cut_from_peers, slow_disk)),
])
def test_bursts_while_the_pool_is_resized_and_a_member_is_faulty(make_drill, fault, encode, uplink):
    drill = make_drill(namespaces=fault in (slow_link, cut_from_peers)).start_usual_load()
    site = drill.site
    record = site.dir / "record.tsv"

    def await_step(step):
        wait_until(lambda: any(block[1] == step for block in attempts_by_block(record)), 60, f"step {step}")

    options = f"--simulations 2 --ranks {RANKS} --block 64x128x128 --steps {STEPS} --period 2 --resend 0.1"
    generator = subprocess.Popen([*site.network.on(0), TIDEPOOL, "generate", site.dir, "--record", record,
                                  "--change-refused", "0.5", "--encode", encode, "--uplink", uplink,
                                  *options.split()])
    try:
        await_step(0)
        victim, leaver, _ = site.ledger_members("sim-0")
        await_step(1)
        fault(site, victim)
        await_step(2)
        site.grow(2)
        await_step(3)
        site.drain([leaver])
        assert generator.wait(120) == 0
    finally:
        generator.kill()
    drill.finish()
    blocks = attempts_by_block(record)
    assert len(blocks) == 2 * RANKS * STEPS
    for attempts in blocks.values():
        assert not [*check_answers(attempts), *check_times(attempts, one_fault=True)]
    site.run("verify", "--record", record)
