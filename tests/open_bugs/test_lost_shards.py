"""A shard is lost while a step waits for a catalog that is a bucket."""

import threading

import numpy as np

import tidepool
from open_bugs.expecting import expect, open_bug
from support.bucket import serve_bucket
from support.processes import wait_until

MANIFEST = "/manifests/000000000000"


@open_bug("a later attempt creates the manifest that was agreed before the loss")
def test_a_step_is_not_published_on_a_shard_that_was_lost_while_it_waited(make_pool, connect, monkeypatch,
                                                                          tmp_path):
    with serve_bucket(monkeypatch) as catalog:
        pool = make_pool(3, "--store", f"shards://{tmp_path}/a|{tmp_path}/b", "--catalog", catalog.location)
        refused = threading.Event()

        def refuse_manifest(key):
            if key.endswith(MANIFEST):
                refused.set()
            return key.endswith(MANIFEST)

        catalog.refuses = refuse_manifest
        sim = connect(pool.file).open("jet", "0", writer=0, writers=1)
        with sim.step(0) as step:
            step.put("u", np.arange(8, dtype="float32"))
        sim.flush(timeout=60)
        assert refused.wait(60)
        pool.run("shards", "add", tmp_path / "c")
        for shard, name in enumerate("ab"):
            (tmp_path / name).rename(tmp_path / f"lost-{name}")
            pool.run("shards", "forget", shard)
        catalog.refuses = lambda key: False
        wait_until(lambda: any(key.endswith(MANIFEST) for key in list(catalog.objects)), 60, "a manifest")
        try:
            values = tidepool.results(pool.file)["jet"].wait(0, timeout=60)["u"][:].tolist()
        except tidepool.Error as error:
            values = error
        pool.kill()
    expect(values == list(range(8)), f"the step reads as {values}")
