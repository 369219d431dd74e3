#!/usr/bin/python3
"""Builds the program of a next release: these sources, with the changes in next_level.toml."""

import os
import subprocess
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
FOLDER = Path(f"{Path(os.environ.get('TIDEPOOL_BUILD', ROOT / 'build')).resolve()}-next-release")
SOURCES = ("bindings", "cmake", "examples", "include", "packaging", "src")


def planted_sources() -> dict[Path, bytes]:
    files = [ROOT / "CMakeLists.txt", *(file for name in SOURCES for file in (ROOT / name).rglob("*"))]
    sources = {file.relative_to(ROOT): file.read_bytes() for file in files if file.is_file()}
    for name, change in tomllib.loads(Path(__file__).with_name("next_level.toml").read_text()).items():
        file, old = Path("src", change["file"]), change["old"].encode()
        assert sources[file].count(old) == 1, f"{name}: its `old` must occur once in {file}"
        sources[file] = sources[file].replace(old, change["new"].encode())
    return sources


def build() -> Path:
    """Returns the program. Only what has changed since the last call is built again."""
    sources = planted_sources()
    for stale in [file for name in SOURCES for file in (FOLDER / name).rglob("*")]:
        if stale.is_file() and stale.relative_to(FOLDER) not in sources:
            stale.unlink()
    for name, text in sources.items():
        file = FOLDER / name
        if not file.exists() or file.read_bytes() != text:
            file.parent.mkdir(parents=True, exist_ok=True)
            file.write_bytes(text)
    script = 'source "$0"; configure build -DTIDEPOOL_TESTS=OFF && ninja -C build -j "$(job_count)" tidepool'
    subprocess.run(["bash", "-c", script, ROOT / "tools/setup.sh"], cwd=FOLDER, check=True)
    return FOLDER / "build/bin/tidepool"


if __name__ == "__main__":
    print(build())
