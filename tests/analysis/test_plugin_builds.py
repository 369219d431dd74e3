"""The helpers of a pool differ in their plug-ins."""

import contextlib
import hashlib
import subprocess

import numpy as np
import pytest

import tidepool
from support.build import ROOT
from support.cluster import SEEDS, Cluster

OTHERS = ["fourth", "fifth"]
BLOCKS = 6  # Each is a share.
BLOCK = np.ones((8, 512, 512), "float32")
STEPS = 4
SOURCE = """
#include <stdio.h>
#include <string.h>
#include <tidepool/plugin.h>

static long total;
static const char* create(const tidepool_plugin_field* field, void** state) { return NULL; }
static const char* map(void* state, const tidepool_plugin_chunk* chunk) {
  total += UNIT * chunk->extent[0];
  return NULL;
}
static const char* save(void* state, tidepool_plugin_write write) {
  write(&total, sizeof total);
  return NULL;
}
static const char* merge(void* state, const void* saved, size_t size) {
  long more;
  memcpy(&more, saved, size);
  total += more;
  return NULL;
}
static const char* report(void* state, tidepool_plugin_write write) {
  char text[64];
  write(text, sprintf(text, "[%d, %ld]", UNIT, total));
  return NULL;
}
const tidepool_plugin tidepool_plugin_entry = {TIDEPOOL_PLUGIN_VERSION, create, map, save, merge, report};
"""


def install(folder, unit):
    """A build that counts layers in this unit. Returns its digest."""
    subprocess.run(["cc", "-shared", "-fPIC", f"-DUNIT={unit}", "-I", ROOT / "include", "-x", "c", "-", "-o",
                    folder / "layers.so"], input=SOURCE, text=True, check=True)
    return hashlib.sha256((folder / "layers.so").read_bytes()).hexdigest()


def reports_of(tmp_path, equip, without_option=()):
    """`equip` gets the helpers' plug-in folders, of which the first three are those of the run's ledger."""
    names = [*SEEDS, *OTHERS]
    with contextlib.closing(Cluster(tmp_path / "site")) as cluster:
        for name in names:
            (tmp_path / name).mkdir()
            (tmp_path / name / "unrelated.so").touch()
            if name not in without_option:
                cluster.options[name] = "--plugin-dir", tmp_path / name
        cluster.start(*SEEDS)
        field = tidepool.Field((8 * BLOCKS, 512, 512), "float32", BLOCKS, abs_error=0.1, plugins=["layers"])
        with tidepool.connect(cluster.file) as pool:
            sim = pool.open("jet", "r", fields={"u": field})
            cluster.start(*OTHERS)
            ledger = cluster.status()["simulations"][0]["ledger"]
            equip([tmp_path / name for name in ledger + [name for name in names if name not in ledger]])
            for step in range(STEPS):
                for block in range(BLOCKS):
                    sim.put(step, "u", block, (8 * block, 0, 0), BLOCK)
        run = tidepool.results(cluster.store)["jet"]
        return [run.wait(step, timeout=60).analysis["u"]["plugins"]["layers"] for step in range(STEPS)]


def test_a_result_comes_from_one_build_and_names_it(tmp_path):
    units = {}

    def equip(folders):
        units.update({install(folder, unit): unit for folder, unit in zip(folders, [1, 1000, 1, 1000, 7])})

    for report in reports_of(tmp_path, equip):
        unit = units[report["build"]]
        assert report["result"] == [unit, unit * 8 * BLOCKS]


@pytest.mark.parametrize("lack", ["no file", "empty folder", "not loadable", "no option"])
def test_one_helper_with_the_plugin_is_enough(tmp_path, lack):
    builds = []

    def equip(folders):
        holder = tmp_path / OTHERS[-1] if lack == "no option" else folders[-1]
        for folder in folders:
            if folder == holder:
                builds.append(install(folder, 1))
            elif lack == "empty folder":
                (folder / "unrelated.so").unlink()
            elif lack == "not loadable":
                (folder / "layers.so").write_text("half a copy")

    reports = reports_of(tmp_path, equip, [*SEEDS, OTHERS[0]] if lack == "no option" else [])
    assert reports == [{"status": "ok", "build": builds[0], "result": [1, 8 * BLOCKS]}] * STEPS
