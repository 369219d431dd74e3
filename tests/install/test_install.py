"""Each way of installing gives a Tidepool that runs the main job away from the checkout."""

import os
import shlex
import shutil
import sys

import pytest

from support import conda
from support.build import BUILD, ROOT, run_program
from support.uplinks import await_no_uplink
from support.writing import published

WRITE_AND_READ = """
import sys, numpy, tidepool, xarray
assert tidepool.__file__.startswith(sys.argv[1]), tidepool.__file__
with tidepool.connect(sys.argv[2] + "/pool.toml") as pool:
    rho = tidepool.Field((2, 3, 4), "float32", 1, lossless=True, mean_over=2)
    sim = pool.open("jet", fields={"rho": rho})
    for step in 0, 1:
        sim.put(step, "rho", 0, (0, 0, 0), numpy.full((2, 3, 4), step, "float32"))
    sys.path.append(sys.argv[3])
    from support.uplinks import uplinks
    programs = [open(f"/proc/{pid}/cmdline").read() for pid in uplinks(sys.argv[2] + "/pool.toml")]
    assert [program.startswith(sys.argv[1]) for program in programs] == [True], programs
results = tidepool.results(sys.argv[2] + "/store")
assert (results.wait("jet.over2", timeout=60).wait(0, timeout=60)["rho_mean"][...] == 0.5).all()
assert list(results["jet"].series("rho", (1, 2, 3)).values) == [0, 1]
assert xarray.open_dataset(sys.argv[2] + "/store/jet", engine="tidepool")["rho"].sum() == 24
"""


@pytest.fixture
def main_job(make_pool, tmp_path):
    def run(prefix, python=sys.executable):
        pool, record = make_pool(0), tmp_path / "record"
        away = dict(cwd=tmp_path, env={"PATH": f"{prefix}/bin:/usr/bin:/bin",
                                       "PYTHONPATH": f"{prefix}/lib/python3/dist-packages"})
        assert os.access(prefix / "bin/tidepool-plugin-host", os.X_OK)
        program = prefix / "bin/tidepool"
        run_program(program, "up", pool.dir, "--helpers", 3, **away)
        run_program(program, "generate", pool.dir, "--simulations", 2, "--ranks", 4, "--block", "32x32x32",
                    "--steps", 2, "--period", 0.2, "--record", record, **away)
        run_program(python, "-c", WRITE_AND_READ, prefix, pool.dir, ROOT / "tests", **away)
        await_no_uplink(pool.dir)
        run_program(program, "verify", pool.dir, "--record", record, **away)
        run_program(program, "export", pool.dir, "jet", "--wait", 0, "--netcdf", "jet.nc", **away)
        assert "float rho(step, z, y, x)" in run_program("ncdump", "-h", "jet.nc", **away).stdout
        [plugin] = prefix.rglob("TidepoolReader.py")
        pvpython = conda.environment("paraview") / "bin/pvpython"
        shown = run_program(pvpython, ROOT / "examples/paraview/ranges.py", pool.dir, "jet", cwd=tmp_path,
                            env={"HOME": str(tmp_path), "PV_PLUGIN_PATH": str(plugin.parent),
                                 "PYTHONPATH": str(ROOT / "examples/paraview")})
        assert "1.0 {'rho': (1.0, 1.0)}" in shown.stdout
        run_program(program, "down", pool.dir, **away)

    yield run
    shutil.rmtree(tmp_path)


@pytest.fixture
def clone(tmp_path):
    """A git repository of the checkout's files as they are now."""
    folder = tmp_path / "clone"
    shutil.copytree(ROOT, folder, ignore=lambda parent, names: [
        name for name in names if parent == str(ROOT) and name.startswith(("build", "."))])
    git = ["git", "-C", folder, "-c", "user.name=test", "-c", "user.email=test@localhost"]
    for command in ["init"], ["add", "."], ["commit", "--message", "The checkout"]:
        run_program(*git, *command)
    return folder


def test_cmake_install(prefix, main_job):
    main_job(prefix)


def test_pkg_config(prefix, shared_pool, tmp_path):
    found, = prefix.glob("lib*/**/pkgconfig")
    for compiler, package, source in (("cc", "tidepool", "examples/minimal/minimal.c"),
                                      ("gfortran", "tidepool-fortran", "tests/client/fortran_rank.f90")):
        flags = run_program("pkg-config", "--cflags", "--libs", package, env={"PKG_CONFIG_PATH": str(found)})
        run_program(compiler, ROOT / source, "-o", tmp_path / package, *shlex.split(flags.stdout))
        run_program(tmp_path / package, shared_pool.file, env={"LD_LIBRARY_PATH": str(found.parent)})
    assert "rho" in published(shared_pool, "jet-c", 2)
    assert "u" in published(shared_pool, "fortran", 10)


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    folder = tmp_path_factory.mktemp("package")
    run_program("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", folder, cwd=folder)
    [file] = folder.glob("tidepool_*.deb")
    yield file
    shutil.rmtree(folder)


def test_debian_package(package, main_job, tmp_path):
    depends = run_program("dpkg-deb", "--field", package, "Depends").stdout
    assert all(name in depends for name in ("libzstd1", "libhwy1", "libsodium23", "python3-numpy")), depends
    run_program("dpkg-deb", "--extract", package, tmp_path / "root")
    [library] = (tmp_path / "root").rglob("libtidepool.so.?")
    assert os.access(library.with_name("tidepool-uplink"), os.X_OK)
    assert (tmp_path / "root/usr/share/doc/tidepool/CHANGELOG.md").is_file()
    main_job(tmp_path / "root/usr")


def test_debian_package_has_the_adios2_engine(package, tmp_path):
    conda.environment("adios2")  # Without it, the engine is not built.
    run_program("dpkg-deb", "--extract", package, tmp_path / "root")
    [library] = (tmp_path / "root").rglob("libtidepool.so.?")
    assert library.with_name("libtidepool_adios2.so").is_file()


@pytest.mark.parametrize("scheme", ["", "git+file://"], ids=["checkout", "git-url"])
def test_pip(clone, main_job, tmp_path, scheme):
    """With no network: Debian's own packages serve for the dependencies. ccache spares the compiling."""
    python = tmp_path / "venv/bin/python"
    run_program(sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", tmp_path / "venv")
    run_program(python, "-m", "pip", "install", "--no-index", "--no-build-isolation", "--no-cache-dir",
                f"{scheme}{clone}", env={**os.environ, "PYTHONPATH": ""}, timeout=1800)
    shutil.rmtree(clone)
    main_job(tmp_path / "venv", python)
