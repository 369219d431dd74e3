"""One process has many runs open."""

import json

import tidepool
from support.processes import wait_until

FIELDS = {"u": tidepool.Field((4,), "float32", 1, lossless=True)}


def runs_with_a_ledger(pool):
    listed = json.loads(pool.run("status", "--json", "--brief").stdout)["simulations"]
    return {run["name"] for run in listed if run["ledger"]}


def test_no_member_of_an_ensemble_goes_idle_while_its_writer_lives(make_pool):
    pool = make_pool(3, "--idle-time", 45)
    members = {f"member{number}" for number in range(64)}
    with tidepool.connect(pool.file) as client:
        for name in members:
            client.open(name, fields=FIELDS)
        with tidepool.connect(pool.file, uplink="private") as other:
            other.open("left", fields=FIELDS)
        wait_until(lambda: "left" not in runs_with_a_ledger(pool), 120, "the run with no writer to go idle")
        assert runs_with_a_ledger(pool) == members
