"""One helper's mount of the plug-in folder hangs."""

import contextlib
import os
import shutil

import numpy as np

import tidepool
from support.build import BUILD
from support.cluster import SEEDS, Cluster

STEPS = 8


def test_the_others_run_a_plugin_that_the_assembler_hangs_in_reading(tmp_path):
    with contextlib.closing(Cluster(tmp_path / "site")) as cluster:
        for name in SEEDS:
            cluster.options[name] = "--plugin-dir", shutil.copytree(BUILD / "plugins", tmp_path / name)
        cluster.start(*SEEDS)
        field = tidepool.Field((2, 2, 2), "float32", 1, lossless=True, plugins=["profile"])
        with tidepool.connect(cluster.file) as pool:
            sim = pool.open("jet", "r", fields={"u": field})
            hung = tmp_path / cluster.status()["simulations"][0]["ledger"][0] / "profile.so"
            hung.unlink()
            os.mkfifo(hung)
            for step in range(STEPS):
                sim.put(step, "u", 0, (0, 0, 0), np.full((2, 2, 2), step, "float32"))
        results = tidepool.results(cluster.store)["jet"]
        results.wait(STEPS - 1, timeout=90)
        for step in range(STEPS):
            assert results[step].analysis["u"]["plugins"]["profile"]["result"]["mean"] == [step, step]
