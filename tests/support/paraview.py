"""Runs scripts in ParaView, with the installed plug-in."""

import os
import shutil

import pytest

from support import conda, vtk_contents
from support.build import ROOT, run_program

START = """
import pickle, numpy as np
from paraview.simple import *
from vtk_contents import arrays_in, contents

def shown(source, time):
    source.UpdatePipeline(time)
    return source.GetClientSideObject().GetOutputDataObject(0)

def assert_as_exported(pvd, **properties):
    reader = TidepoolReader(**properties)
    with open(pvd + ".pickle", "rb") as file:
        exported = pickle.load(file)
    assert exported and list(reader.TimestepValues) == [1, 2.5]
    np.testing.assert_equal({time: contents(shown(reader, time)) for time in exported}, exported, pvd)
    return reader
"""


@pytest.fixture
def pvpython(prefix, shared_pool, tmp_path):
    """Runs a script, which has STORE and the names of START. Returns what ParaView complains of."""
    program = conda.environment("paraview") / "bin/pvpython"
    variables = {"PATH": os.defpath, "HOME": str(tmp_path), "OMP_NUM_THREADS": "1",
                 "PYTHONPATH": str(ROOT / "examples/paraview"),
                 "PV_PLUGIN_PATH": str(prefix / "lib/python3/dist-packages/tidepool/paraview")}

    def run(script):
        shutil.copy(vtk_contents.__file__, tmp_path)
        start = f"{START}STORE = {str(shared_pool.store)!r}\n"
        (tmp_path / "script.py").write_text(f"{start}{script}\nprint('ended')")
        done = run_program(program, "script.py", cwd=tmp_path, env=variables)
        assert done.stdout == "ended\n", done.stdout + done.stderr
        return done.stderr

    return run
