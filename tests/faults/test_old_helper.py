"""A helper of the first release runs beside these. Only its keys in etcd are there, as it writes them."""

import base64

import pytest

from support.processes import wait_until

INCARNATION = 7
COMPLAINT = "helper 'old' at 127.0.0.1:1 speaks wire version 1 and this one version"
ALIVE = f"pool/alive/{INCARNATION:016x}"
# MessagePack of [["old", 7, "127.0.0.1:1", "d"], 0, 1, "/", []].
ENTRY = b"\x95\x94\xa3old\x07\xab127.0.0.1:1\xa1d\x00\x01\xa1/\x90"


def in_etcd(site, verb, key, value=b""):
    key = (site.settings()["etcd"]["prefix"] + key).encode()
    site.etcd[0].call(f"kv/{verb}", key=base64.b64encode(key).decode(),
                      **({"value": base64.b64encode(value).decode()} if value else {}))


def add_old_helper(site):
    in_etcd(site, "put", ALIVE, b"old")
    in_etcd(site, "put", "pool/helpers/old", ENTRY)


def await_complaint(helper):
    wait_until(lambda: COMPLAINT in helper.log.read_text(), what=f"{helper.id} to name the old helper")


def test_the_pool_names_it_and_gives_it_no_work(make_drill):
    drill = make_drill(3)
    site = drill.site
    add_old_helper(site)
    for helper in [*site.running(), *site.grow(1)]:
        await_complaint(helper)
    assert [helper["id"] for helper in site.helpers("silent")] == ["old"]
    drill.start_usual_load().finish()


def test_a_helper_does_not_join_a_pool_of_old_ones_until_they_have_gone(make_drill):
    site = make_drill(1).site
    site.drain(site.running())
    add_old_helper(site)
    [helper] = site.grow(1, wait=False)
    await_complaint(helper)
    with pytest.raises(AssertionError):
        wait_until(lambda: "serving as" in helper.log.read_text(), timeout=1)
    in_etcd(site, "deleterange", ALIVE)
    helper.await_serving()
