"""Prints the tests that a change touches, as paths. Reads the changed paths from standard input."""

import sys
from collections.abc import Iterable
from pathlib import Path, PurePosixPath

ROOT = Path(__file__).resolve().parents[1]

POOL = "cli faults simulation store publish"
RANK = "client writer sharing fields examples"
RESULTS = "reader fields dashboard"
# The folders of tests/ that exercise a path, besides the one that has its module's name.
# A path that is not listed, such as src/base, touches every test.
USERS = {
    "src/admin": "cli dashboard scaling",
    "src/analysis": "reader faults/test_analysts.py",
    "src/capi": f"{RANK} {RESULTS}",
    "src/cli": "reader load scaling writer docs",
    "src/client": f"{RANK} faults simulation",
    "src/codec": f"{RESULTS} format load",
    "src/dashboard": "",
    "src/disk": "faults",
    "src/etcd": "cli faults/test_services.py",
    "src/export": RESULTS,
    "src/helper": f"{POOL} writer dashboard",
    "src/hold": POOL,
    "src/ledger": f"{POOL} writer",
    "src/load": "faults",
    "src/local": "cli scaling",
    "src/place": "faults simulation",
    "src/publish": f"{POOL} analysis",
    "src/reader": f"{RESULTS} cli load",
    "src/relay": "cli faults simulation",
    "src/scaling": "",
    "src/sharing": f"{RANK} faults",
    "src/stage": f"{POOL} client",
    "src/uplink": f"{RANK} place faults simulation",
    "src/verify": "load",
    "src/writer": RANK,
    "bindings": f"{RANK} {RESULTS} install adios2 paraview",
    "include": f"{RANK} reader analysis install",
    "examples": "examples install",
    "tools": "load tools",
    "bench": "",
    "journal": "docs/test_text.py",
    "docs": "docs",
    "README.md": "docs",
    "CHANGELOG.md": "docs",
}


def touched_by(path: PurePosixPath) -> list[str]:
    top, folder = path.parts[0], "/".join(path.parts[:2])
    if top == "tests":
        if path.match("test_*.py"):
            return [str(path)]
        return ["tests" if folder in ("tests/support", "tests/conftest.py") else folder]
    if top == "src" and folder in USERS:
        names = [path.parts[1], "docs/test_source_tree.py", *USERS[folder].split()]
    elif top in USERS:
        names = USERS[top].split()
    else:
        return ["tests"]
    return [f"tests/{name}" for name in names]


def touched(changed: Iterable[str]) -> list[str]:
    """Those that exist, and none that lies inside another."""
    found = {Path(test) for path in changed for test in touched_by(PurePosixPath(path))}
    return sorted(str(test) for test in found if (ROOT / test).exists() and found.isdisjoint(test.parents))


if __name__ == "__main__":
    print(*touched(sys.stdin.read().splitlines()), sep="\n")
