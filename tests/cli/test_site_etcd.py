"""Pools on an etcd that someone else runs: with authentication, out of space, or without its gateway."""

import shutil
import time

import pytest

from support.build import run_program, run_tidepool
from support.etcd import Etcd, set_space_alarm
from support.site import Site
from support.small_run import assert_published, open_run, save

PASSWORD = 'pass "wörd" \\ #1'


@pytest.fixture
def make_etcd(tmp_path):
    servers = []
    yield lambda *flags, **options: servers.append(Etcd(tmp_path, flags, **options)) or servers[-1]
    for server in servers:
        server.kill()


@pytest.fixture
def make_site(tmp_path):
    sites = []
    yield lambda *options: sites.append(Site(tmp_path / "site", options)) or sites[-1]
    for site in sites:
        site.kill()


@pytest.fixture
def password_file(tmp_path):
    (tmp_path / "password").write_text(PASSWORD + "\n")
    return tmp_path / "password"


def login(etcd, password_file, prefix="/pool/"):
    return ["--etcd", etcd.url, "--etcd-prefix", prefix, "--etcd-user", "tidepool",
            "--etcd-password-file", password_file]


def certificate(tls, name="client"):
    return ["--etcd-ca", tls / "ca.pem", "--etcd-cert", tls / f"{name}.pem",
            "--etcd-key", tls / f"{name}.key"]


def refusal_of_init(folder, *options):
    done = run_tidepool("init", folder / "site", "--store", folder / "store", "--seeds", "127.0.0.1:1",
                        *options, check=False)
    assert done.returncode > 0 and not (folder / "site").exists()
    return done.stderr


def assert_takes_a_new_run(site, name):
    """Opening one needs a write to etcd, and a watch that brings it to every helper."""
    save(open_run(site.file, name), 0)
    assert_published(site.store, [0], name)


@pytest.mark.parametrize("tokens", ["simple", "jwt"])
def test_a_pool_outlasts_expired_tokens_a_new_password_and_a_restart(
        make_etcd, make_site, password_file, shared_pool, tmp_path, tokens):
    (tmp_path / "secret").write_text("what etcd signs its tokens with")
    flag = {"simple": "--auth-token-ttl=1",
            "jwt": f"--auth-token=jwt,priv-key={tmp_path}/secret,sign-method=HS256,ttl=2s"}
    tls = shared_pool.dir / "tls"
    etcd = make_etcd(flag[tokens], tls=tls)
    etcd.require_login("tidepool", PASSWORD, "/pool/")
    site = make_site(*login(etcd, password_file), *certificate(tls))
    helpers = site.start("a", "b", "c")
    assert_takes_a_new_run(site, "first")
    assert "password" not in site.token("alice").read_text()

    time.sleep(3)
    assert_takes_a_new_run(site, "expired")
    password_file.write_text("another")
    etcd.call("auth/user/changepw", {"name": "tidepool", "password": "another"})
    assert_takes_a_new_run(site, "changed")
    etcd.kill()
    etcd.start()
    helpers += site.start("d")
    assert_takes_a_new_run(site, "restarted")
    for helper in helpers:
        helper.terminate()
    assert [helper.wait(60) for helper in helpers] == [0] * 4


def test_helpers_that_have_logged_in_notice_a_restore(make_etcd, make_site, password_file, tmp_path):
    etcd = make_etcd()
    etcd.require_login("tidepool", PASSWORD, "/pool/")
    site = make_site(*login(etcd, password_file))
    etcd.kill()
    shutil.copytree(tmp_path / "etcd", tmp_path / "backup", ignore=shutil.ignore_patterns("*.tmp"))
    etcd.start()
    for _ in range(100):  # The helpers' tokens are to be from far beyond the end of the backup's log.
        etcd.call("kv/put", {"key": "eA=="})
    site.start("a", "b", "c")
    run = open_run(site.file)
    save(run, 0, [0, 1])
    etcd.kill()
    shutil.rmtree(tmp_path / "etcd")
    (tmp_path / "backup").rename(tmp_path / "etcd")
    etcd.start()
    assert_takes_a_new_run(site, "restored")
    save(run, 0, [2, 3])
    assert_published(site.store, [0])


def test_authentication_can_be_switched_on_under_a_running_pool(make_etcd, make_site, password_file):
    etcd = make_etcd()
    site = make_site(*login(etcd, password_file))
    site.start("a", "b", "c")
    etcd.require_login("tidepool", PASSWORD, "/pool/")
    assert_takes_a_new_run(site, "jet")


def test_init_says_what_is_wrong_with_a_login(make_etcd, password_file, tmp_path):
    etcd = make_etcd()
    etcd.require_login("tidepool", PASSWORD, "/pool/")
    assert "needs a user and a password" in refusal_of_init(tmp_path, "--etcd", etcd.url)
    assert "--etcd-password-file" in refusal_of_init(tmp_path, "--etcd", etcd.url, "--etcd-user", "tidepool")
    assert "under the pool's prefix" in refusal_of_init(tmp_path, *login(etcd, password_file, "/other/"))
    password_file.write_text("not the one")
    message = refusal_of_init(tmp_path, *login(etcd, password_file))
    assert "check the pool's user and password" in message and "not the one" not in message
    password_file.write_text("")
    assert "cannot read etcd's password" in refusal_of_init(tmp_path, *login(etcd, password_file))


def test_init_explains_a_certificate_that_the_gateway_refuses(
        make_etcd, password_file, shared_pool, tmp_path):
    for name in "server.pem", "server.key", "client.pem", "client.key":
        (tmp_path / name).write_bytes((shared_pool.dir / "tls" / name).read_bytes())
    run_program("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=tidepool",
                "-keyout", tmp_path / "named.key", "-out", tmp_path / "named.pem")
    trusted = shared_pool.dir / "tls/ca.pem", tmp_path / "named.pem"
    (tmp_path / "ca.pem").write_text("".join(file.read_text() for file in trusted))
    etcd = make_etcd(tls=tmp_path)
    etcd.require_login("tidepool", PASSWORD, "/pool/")
    options = login(etcd, password_file) + certificate(tmp_path, "named")
    assert "no common name" in refusal_of_init(tmp_path, *options)


def test_init_refuses_an_etcd_that_is_out_of_space(make_etcd, tmp_path):
    etcd = make_etcd()
    set_space_alarm(etcd.call, True)
    assert "disarm its NOSPACE alarm" in refusal_of_init(tmp_path, "--etcd", etcd.url)


def test_init_says_how_to_switch_the_gateway_on(make_etcd, tmp_path):
    etcd = make_etcd("--enable-grpc-gateway=false")
    assert "--enable-grpc-gateway" in refusal_of_init(tmp_path, "--etcd", etcd.url)
