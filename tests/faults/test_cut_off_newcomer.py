"""A helper starts on a machine that reaches etcd and the store, and has no route to the other helpers."""

import base64
import json
import sys
import time

from support.build import run_program

READ_VERSION = """
import json, sys, urllib.request as web
answer = web.build_opener(web.ProxyHandler({})).open(sys.argv[1], sys.argv[2].encode(), 30)
print(json.load(answer)["kvs"][0]["version"])
"""


def test_a_newcomer_that_cannot_reach_its_fellows_does_not_shut_them_out_of_the_store(make_drill):
    site = make_drill(3, namespaces=True).site
    fellows, host = site.running(), len(site.members) + 1
    for fellow in fellows:
        run_program(*site.network.on(host), "ip", "route", "add", "unreachable",
                    site.network.address(fellow.host))

    def anchor():
        prefix = site.settings()["etcd"]["prefix"]
        keys = {name: base64.b64encode(f"{prefix}pool/anchor{end}".encode()).decode()
                for name, end in (("key", "/"), ("range_end", "0"))}
        return int(run_program(*site.network.on(0), sys.executable, "-c", READ_VERSION,
                               f"{site.etcd[0].url}/v3/kv/range", json.dumps(keys)).stdout)

    before = anchor()
    site.grow(1)
    time.sleep(2)
    assert anchor() == before
