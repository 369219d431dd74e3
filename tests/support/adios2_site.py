"""Runs ADIOS2 programs with BP5, or with the engine."""

import os
import shutil
from xml.sax.saxutils import quoteattr

import pytest

import tidepool
from support import conda
from support.build import BUILD, run_program
from support.writing import published

WRITE = """
def write(path, mode, *values):
    with adios2.Stream(io, path, mode) as file:
        for value in values:
            file.begin_step()
            file.write("n", np.array(value))
            file.end_step()
"""

# other(parameters, ...) writes from another program.
OTHER = WRITE + f"""
import subprocess, sys
def other(parameters, *arguments):
    start = "import adios2, numpy as np; adios = adios2.Adios('adios2.xml'); io = adios.declare_io('output')"
    rest = f"io.set_parameters({{parameters}}); write(*{{arguments}})"
    subprocess.run([sys.executable, "-c", start + {WRITE!r} + rest], check=True)
"""


def values_in(site, simulation, last):
    published(site.pool, simulation, last)
    timeline = tidepool.results(site.pool.store).timeline(simulation)
    return [timeline[number]["n"][...] for number in timeline.steps()]


class Site:
    """A folder in which ADIOS2 programs run. Its adios2.xml chooses BP5 or the installed engine."""

    def __init__(self, folder, pool, prefix):
        self.dir, self.pool = folder, pool
        self.adios2 = conda.environment("adios2")
        [self.library] = prefix.rglob("libtidepool_adios2.so")
        self.variables = {"PATH": os.defpath, "HOME": str(folder), "OMP_NUM_THREADS": "1",
                          "UCX_TLS": "self,sm", "ADIOS2_PLUGIN_PATH": str(self.library.parent)}

    def use(self, engine, **parameters):
        entries = "".join(f'<parameter key="{key}" value={quoteattr(str(value))}/>'
                          for key, value in parameters.items())
        (self.dir / "adios2.xml").write_text(
            f'<adios-config><io name="output"><engine type="{engine}">{entries}</engine></io></adios-config>')

    def parameters(self, **more):
        return {"PluginName": "tidepool", "PluginLibrary": "tidepool_adios2", "Pool": str(self.pool.file),
                **more}

    def use_pool(self, **parameters):
        self.use("Plugin", **self.parameters(**parameters))

    def run(self, *command, ranks=None, check=True, **variables):
        launcher = [self.adios2 / "bin/mpiexec", "-n", ranks] if ranks else []
        return run_program(*launcher, *command, cwd=self.dir, env=self.variables | variables, check=check)

    def python(self, script, under=(), **options):
        start = ("import adios2, numpy as np\nadios = adios2.Adios('adios2.xml')\n"
                 "io = adios.declare_io('output')\n")
        return self.run(*under, self.adios2 / "bin/python", "-c", start + script, **options)

    def compiled(self, program, *arguments):
        return self.run(BUILD / "bin" / program, *arguments, LD_LIBRARY_PATH=str(self.adios2 / "lib")).stdout

    def dump(self, *arguments):
        return self.compiled("adios2_dump", *arguments).splitlines()


@pytest.fixture
def site(tmp_path, shared_pool, prefix):
    yield Site(tmp_path, shared_pool, prefix)
    shutil.rmtree(tmp_path)
