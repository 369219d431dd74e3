"""Two of a local pool's three etcd members lose their data. `up` has them join the third."""

import base64
import json
import shutil

import pytest

from support.etcd import call_etcd, tls_context
from support.processes import kill_and_wait, wait_until
from support.small_run import assert_published, open_run, save

KEY = base64.b64encode(b"from before").decode()


def call(pool, member, path, body):
    port = json.loads((pool.dir / "local.json").read_text())["ports"][f"etcd{member}"]
    return call_etcd(f"https://127.0.0.1:{port}", path, body, context=tls_context(pool.dir / "tls"))


def wait_until_all_have_the_key(pool):
    """Each in its own copy of the data."""
    wait_until(lambda: pool.status()["etcd"] == {"ok": True, "error": None, "members_error": None}, 30,
               "all three members to serve")
    for member in 1, 2, 3:
        wait_until(lambda: "kvs" in call(pool, member, "kv/range", {"key": KEY, "serializable": True}), 10,
                   f"etcd{member} to have the key")


@pytest.mark.parametrize("survivor, pool_is_killed", [(1, False), (3, False), (2, True), (3, True)])
def test_two_emptied_members_get_the_data_of_the_third(make_pool, survivor, pool_is_killed):
    pool = make_pool(3, "--etcd-members", 3)
    call(pool, survivor, "kv/put", {"key": KEY})
    run = open_run(pool.file, run="r")
    save(run, 0, [0, 1])
    emptied = [member for member in (1, 2, 3) if member != survivor]
    pids = pool.status()["etcd_pids"]
    kill_and_wait(pool.pids() if pool_is_killed else [pids[member - 1] for member in emptied])
    for member in emptied:
        shutil.rmtree(pool.dir / f"etcd/etcd{member}/data")
    pool.up(3)
    wait_until_all_have_the_key(pool)
    kill_and_wait([pool.status()["etcd_pids"][survivor - 1]])
    save(open_run(pool.file, "other"), 0)
    save(run, 0, [2, 3])
    assert_published(pool.store, [0])
