"""One token can be revoked, for good, and nothing else changes."""

import hmac
import re
import shutil
import signal
import socket
import tomllib

import pytest

import tidepool
from support.build import run_tidepool
from support.cluster import SEEDS
from support.processes import wait_until
from support.small_run import assert_published, open_run, save


def with_one_seed(file, port):
    narrowed = file.with_suffix(".narrowed")
    narrowed.write_text(re.sub(r"seeds = \[[^]]*]", f'seeds = ["127.0.0.1:{port}"]', file.read_text()))
    assert tomllib.loads(narrowed.read_text())["seeds"] == [f"127.0.0.1:{port}"]
    return narrowed


def refuses(cluster, name, token):
    """Whether this one helper says that the token is revoked."""
    narrowed = with_one_seed(token, cluster.ports[name])
    return "has been revoked" in run_tidepool("status", narrowed, check=False).stderr


def await_refusals(cluster, token, names=SEEDS):
    for name in names:
        wait_until(lambda: refuses(cluster, name, token), what=f"{name} to refuse the token")


def test_a_running_job_ends_and_goes_on_with_a_new_token(pool, tmp_path):
    old = shutil.copy(pool.token("ann"), tmp_path / "old.toml")
    run, other = open_run(old), open_run(pool.token("bo"), "other")
    save(run, 0)
    save(run, 1, [0, 1])
    assert "ended on 4 helpers" in pool.run("revoke", "ann").stdout
    with pytest.raises(tidepool.Denied, match='token of user "ann" has been revoked'):
        save(run, 1, [2])
    with pytest.raises(tidepool.Denied, match="has been revoked"):
        open_run(old, "next")
    for command in ["status"], ["close", "jet"], ["rm", "jet", "--before", 1], ["share"]:
        assert "has been revoked" in run_tidepool(command[0], old, *command[1:], check=False).stderr
    save(other, 0)

    new = pool.token("ann")
    pool.run("seeds", new)
    save(open_run(new), 1, [2, 3])
    assert_published(pool.store, [0, 1])
    assert "pool's key" in run_tidepool("revoke", new, "bo", check=False).stderr
    assert "token 2 of ann" in pool.run("revoke", "ann").stdout
    assert run_tidepool("status", new, check=False).stderr.endswith("can issue a new one\n")


def test_a_writer_of_whole_steps_is_told(pool):
    def write(number):
        with sim.step(number) as step:
            step.put("energy", float(number))
        sim.flush(timeout=60)

    sim = tidepool.connect(str(pool.token("ann"))).open("jet", writer=0, writers=1)
    write(0)
    pool.run("revoke", "ann")
    with pytest.raises(tidepool.Denied, match="has been revoked"):
        write(1)
    tidepool.results(str(pool.store))["jet"].wait(0, timeout=60)


def test_keys_and_records_have_their_documented_form(cluster):
    """The first is also how earlier releases made a token's key."""
    def mac(key, text):
        return hmac.digest(bytes.fromhex(key), text, "sha512")[:32].hex()

    for text in b"\x01ann", b"\x062 ann":
        key = tomllib.loads(cluster.token("ann").read_text())["key"]
        assert key == mac(cluster.settings()["key"], text)
        cluster.run("revoke", "ann")
        assert (cluster.store / ".revoked" / mac(key, b"\x07")[:32]).exists()


def test_a_helper_remembers_without_etcd_and_the_store(cluster):
    token = cluster.token("ann")
    cluster.etcd.kill()
    assert not refuses(cluster, "s1", token)
    assert "ended on 3 helpers" in cluster.run("revoke", "ann").stdout
    cluster.kill()
    cluster.store.rename(cluster.store.with_name("away"))
    cluster.spawn(*SEEDS)
    await_refusals(cluster, token)


@pytest.mark.parametrize("running", [True, False], ids=["running", "stopped"])
def test_the_store_remembers_when_etcd_and_all_folders_are_lost(cluster, running):
    token = cluster.token("ann")
    if not running:
        cluster.kill()
    cluster.run("revoke", "ann")
    cluster.restore(None)
    for name in SEEDS:
        shutil.rmtree(cluster.dir / name)
    cluster.start(*SEEDS)
    assert all(refuses(cluster, name, token) for name in SEEDS)
    save(open_run(cluster.token("ann")), 0)


def test_a_helper_that_missed_it_hears_through_a_restored_etcd(cluster):
    token = cluster.token("ann")
    backup = cluster.back_up()
    cluster.signal(signal.SIGKILL, "s3")
    away = cluster.store.rename(cluster.store.with_name("away"))
    assert "the store has not recorded" in cluster.refusal("revoke", "ann")
    cluster.restore(backup)
    away.rename(cluster.store)
    cluster.start(*SEEDS)
    await_refusals(cluster, token)


def revoke_unheard(cluster, user):
    """Only the store is told."""
    cluster.etcd.kill()
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        cut_off = with_one_seed(cluster.file, closed.getsockname()[1])
        assert "ended on 0 helpers" in run_tidepool("revoke", cut_off, user).stdout


def test_a_pool_that_the_operator_cannot_reach_finds_it_in_the_store(cluster):
    token = cluster.token("ann")
    save(open_run(token), 0)
    revoke_unheard(cluster, "ann")
    await_refusals(cluster, token)


@pytest.mark.parametrize("order", [["rm", "jet", "--before", 1], ["share", "--add", "everyone"]],
                         ids=["rm", "share"])
def test_a_helper_that_has_not_heard_of_it_changes_no_results_for_the_token(cluster, order):
    token, other = cluster.token("ann"), cluster.token("bo")
    for file, name in (token, "jet"), (other, "wake"):
        run = open_run(file, name)
        for step in 0, 1:
            save(run, step)
        assert_published(cluster.store, [0, 1], name)
    revoke_unheard(cluster, "ann")
    assert "has been revoked" in run_tidepool(order[0], token, *order[1:], check=False).stderr
    assert_published(cluster.store, [0, 1])
    run_tidepool("rm", other, "wake", "--before", 1)
    assert_published(cluster.store, [1], "wake")
