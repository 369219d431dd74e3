"""Has CMake build the library and the programs for a wheel."""

import os
import re
import subprocess
from pathlib import Path

import setuptools
from setuptools.command.build_py import build_py

PROGRAMS = ["tidepool", "tidepool-netcdf", "tidepool-plugin-host"]
BUILD = Path("build-wheel")


class BuildWithCMake(build_py):
    def run(self) -> None:
        jobs = os.environ.get("TIDEPOOL_JOBS", str(min(8, len(os.sched_getaffinity(0)))))
        subprocess.run(["cmake", "-S.", "-B", BUILD, "-GNinja", "-DTIDEPOOL_TESTS=OFF"], check=True)
        subprocess.run(["ninja", "-C", BUILD, "-j", jobs, "tidepool_python", *PROGRAMS], check=True)
        super().run()
        for name in ("libtidepool.so", "tidepool-uplink"):
            self.copy_file(str(BUILD / "python/tidepool" / name), f"{self.build_lib}/tidepool")


class NativeDistribution(setuptools.Distribution):
    def has_ext_modules(self) -> bool:
        return True


setuptools.setup(
    version=re.findall(r"project\(Tidepool VERSION (\S+)", Path("CMakeLists.txt").read_text())[0],
    package_dir={"": "bindings/python"},
    packages=setuptools.find_packages("bindings/python"),
    package_data={"tidepool": ["py.typed", "paraview/*.py"]},
    data_files=[("bin", [str(BUILD / "bin" / program) for program in PROGRAMS])],
    cmdclass={"build_py": BuildWithCMake},
    distclass=NativeDistribution,
    options={"build": {"build_base": "build-wheel/setuptools"}},
)
