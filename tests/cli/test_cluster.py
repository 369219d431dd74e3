"""`init`, `helper` and `seeds`: a pool whose helpers a scheduler starts, on an etcd that exists."""

import errno
import signal
import socket
import stat
import tomllib

import pytest

from faults.rig.shim import Call, Shim
from support.build import run_tidepool
from support.processes import wait_until
from support.site import Site
from support.small_run import assert_published, open_run, save


@pytest.fixture(scope="module")
def etcd_options(make_module_pool):
    """Those of a local pool's three members, which here stand in for a site's etcd."""
    host = make_module_pool(3, "--etcd-members", 3)
    tls = host.dir / "tls"
    return ["--etcd", ",".join(host.settings()["etcd"]["endpoints"]), "--etcd-ca", tls / "ca.pem",
            "--etcd-cert", tls / "client.pem", "--etcd-key", tls / "client.key"]


@pytest.fixture
def site(tmp_path, etcd_options):
    site = Site(tmp_path / "site", etcd_options)
    yield site
    site.kill()


def test_helpers_join_by_starting_and_drain_on_a_signal(site):
    assert stat.S_IMODE(site.file.stat().st_mode) == 0o600
    helpers = site.start("a", "b", "c", "d")
    assert set(site.settings()["seeds"]) < {helper["address"] for helper in site.helpers()}
    run = open_run(site.file)
    save(run, 0, [0, 1])
    helpers[0].send_signal(signal.SIGTERM)
    assert helpers[0].wait(60) == 0
    save(run, 0, [2, 3])
    for helper in helpers[1:]:
        helper.send_signal(signal.SIGINT)
    assert [helper.wait(60) for helper in helpers] == [0] * 4
    assert_published(site.store, [0])


def test_a_folder_keeps_its_id_and_has_one_helper(site):
    [first] = site.start("a")
    identity = site.entry(first)["id"]
    assert f"in use by process {first.pid}" in site.refusal("helper", "--dir", site.dir / "a")
    first.kill()
    first.wait()
    assert f"belongs to helper {identity}" in site.refusal("helper", "--dir", site.dir / "a", "--id", "other")
    assert site.entry(site.spawn("a"))["id"] == identity


def test_a_helper_refuses_an_unfit_store(site):
    site.store.rename(site.dir / "aside")
    site.store.write_text("not a folder")
    assert "cannot use the store" in site.refusal("helper", "--dir", site.dir / "a")


def test_a_helper_that_starts_while_the_store_is_away_does_not_remake_it(site):
    site.store.rename(site.dir / "aside")
    site.spawn("a")
    log = site.dir / "a.log"
    wait_until(lambda: "is it mounted" in log.read_text(), 60)
    wait_until(lambda: "serving as" in log.read_text(), 60)
    assert not site.store.exists()


def test_a_helper_that_starts_while_the_store_s_mount_fails_waits_for_it(site, monkeypatch):
    shim = Shim(site.dir / "rule")
    shim.set(Call.STAT, site.store, error=errno.EIO)
    with monkeypatch.context() as patch:
        for name, value in shim.variables.items():
            patch.setenv(name, value)
        helper = site.spawn("a")
    shim.await_strike()
    log = site.dir / "a.log"
    wait_until(lambda: helper.poll() is not None or "serving as" in log.read_text(), 60)
    assert helper.poll() is None, log.read_text()
    shim.clear()
    site.start("b", "c")
    save(open_run(site.file), 0)
    assert_published(site.store, [0])


def test_a_helper_drains_though_its_store_has_never_answered(site, monkeypatch):
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "test")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "test")
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        store = f"s3://bucket/pool?endpoint=http://127.0.0.1:{deaf.getsockname()[1]}"
        site.file.write_text(site.file.read_text().replace(str(site.store), store))
        helper = site.spawn("a")
        wait_until(lambda: "trying again" in (site.dir / "a.log").read_text(), 60)
        helper.terminate()
        assert helper.wait(60) == 0


def test_a_helper_leaves_if_its_store_turns_out_to_be_unfit(site):
    site.store.rename(site.dir / "aside")
    helper, = site.start("a")
    site.store.write_text("not a folder")
    assert helper.wait(60) == 1
    assert "cannot use the store" in (site.dir / "a.log").read_text().splitlines()[-1]


def test_seeds_follow_the_pool(site, shared_pool):
    old = site.start("a", "b", "c")
    token = site.token("alice")
    new = [site.entry(helper)["address"] for helper in site.start("d", "e", "f")]
    for helper in old:
        helper.terminate()
    assert [helper.wait(60) for helper in old] == [0] * 3
    assert "another pool" in site.refusal("seeds", shared_pool.token("alice"))
    site.run("seeds", token, "--via", new[0])
    assert sorted(site.settings()["seeds"]) == sorted(new)
    assert tomllib.loads(token.read_text())["seeds"] == site.settings()["seeds"]


def test_init_never_replaces_a_key_and_up_leaves_the_pool_alone(site):
    before = site.file.read_text()
    assert "exists" in site.refusal("init", *site.init_options)
    assert "`tidepool up`" in site.refusal("up")
    assert site.file.read_text() == before


def test_init_checks_what_it_is_given(tmp_path, etcd_options):
    def init(*options):
        return run_tidepool("init", tmp_path / "site", "--store", tmp_path / "store", *options, check=False)

    assert "host:port" in init(*etcd_options, "--seeds", "host-a").stderr
    assert "etcd URL" in init("--etcd", "host-a:2379", "--seeds", "host-a:1", "--offline").stderr
    assert "cannot use etcd" in init(*etcd_options[:4], "--seeds", "127.0.0.1:1").stderr
    assert not (tmp_path / "site").exists()
