"""Only holders of a key get in, and a token writes only its user's simulations."""

import http.client
import ssl
import stat
import tomllib
from pathlib import Path

import pytest

from support.build import run_tidepool
from support.small_run import assert_published, open_run, save


def etcd_request(pool, certificate_from=None):
    context = ssl.create_default_context(cafile=pool.dir / "tls/ca.pem")
    if certificate_from:
        tls = certificate_from.dir / "tls"
        context.load_cert_chain(tls / "client.pem", tls / "client.key")
    address = pool.settings()["etcd"]["endpoints"][0].removeprefix("https://")
    connection = http.client.HTTPSConnection(address, context=context, timeout=10)
    connection.request("POST", "/v3/kv/range", '{"key": "YQ=="}')
    return connection.getresponse().status


def edited(file, old, new, folder):
    text = file.read_text()
    assert old in text
    (folder / "edited.toml").write_text(text.replace(old, new))
    return folder / "edited.toml"


def test_keys_and_staged_data_are_private(shared_pool):
    token = Path(shared_pool.run("token", "alice", umask=0).stdout.strip())
    for file in (shared_pool.file, token, *(shared_pool.dir / "tls").iterdir()):
        assert stat.S_IMODE(file.stat().st_mode) == 0o600, file
    for folder in ("helpers", "etcd", "tls"):
        assert stat.S_IMODE((shared_pool.dir / folder).stat().st_mode) == 0o700


def test_etcd_takes_only_this_pools_certificate(shared_pool, pool):
    assert etcd_request(shared_pool, certificate_from=shared_pool) == 200
    for stranger in (None, pool):
        with pytest.raises(OSError):
            etcd_request(shared_pool, certificate_from=stranger)


def test_a_wrong_key_is_refused(shared_pool, tmp_path):
    import tidepool

    wrong = edited(shared_pool.file, shared_pool.settings()["key"], "0" * 64, tmp_path)
    assert "wrong key" in run_tidepool("status", wrong, check=False).stderr
    with pytest.raises(tidepool.Denied):
        open_run(wrong)


def test_a_token_holds_nothing_of_the_operators(shared_pool):
    text = shared_pool.token("alice").read_text()
    assert tomllib.loads(text).keys() == {"user", "key", "seeds", "store"}
    assert shared_pool.settings()["key"] not in text


@pytest.mark.parametrize("command", [["forget", "h0001"], ["token", "bob"], ["helper", "--dir", "x"]])
def test_a_token_cannot_operate(shared_pool, tmp_path, command):
    done = run_tidepool(command[0], shared_pool.token("alice"), *command[1:], check=False, cwd=tmp_path)
    assert done.returncode == 1 and "needs the pool's key" in done.stderr


@pytest.mark.parametrize("user", ["", "bob"])
def test_editing_a_token_gains_nothing(shared_pool, tmp_path, user):
    import tidepool

    with pytest.raises(tidepool.Denied):
        open_run(edited(shared_pool.token("alice"), '"alice"', f'"{user}"', tmp_path))


def test_a_token_writes_only_its_users_simulations(shared_pool):
    import tidepool

    save(open_run(shared_pool.token("alice"), "hers"), 0)
    assert_published(shared_pool.store, [0], "hers")
    for run in (None, "another"):
        with pytest.raises(tidepool.Denied):
            save(open_run(shared_pool.token("bob"), "hers", run=run), 1)
    save(open_run(shared_pool.token("bob"), "his"), 0)
    owners = {run["name"]: run["owner"] for run in shared_pool.status()["simulations"]}
    assert owners == {"hers": "alice", "his": "bob"}


def test_token_refuses_odd_names_and_spares_other_files(shared_pool):
    for user in ("", "../x", "a b", "x" * 65):
        assert "a user's name" in shared_pool.refusal("token", user)
    before = shared_pool.file.read_text()
    assert "not a token" in shared_pool.refusal("token", "alice", "--output", shared_pool.file)
    assert shared_pool.file.read_text() == before
