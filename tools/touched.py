"""Prints the tests that a change touches, as paths. Reads the changed paths from standard input."""

import sys
from collections.abc import Iterable
from pathlib import Path, PurePosixPath

ROOT = Path(__file__).resolve().parents[1]

POOL = "cli faults simulation scale store publish upgrade"
RANK = "client writer sharing fields examples"
RESULTS = "reader fields dashboard"
# The folders of tests/ that exercise a path, besides the one that has its module's name
# and those that include one of its headers.
# A path that is not listed, such as src/common/base, touches every test.
USERS = {
    "src/operator/admin": "cli dashboard scaling",
    "src/common/analysis": "reader faults/test_analysts.py",
    "src/front/capi": f"{RANK} {RESULTS}",
    "src/front/cli": "reader load scaling writer docs",
    "src/rank/client": f"{RANK} faults simulation",
    "src/common/codec": f"{RESULTS} format load",
    "src/operator/dashboard": "",
    "src/helper/disk": "faults",
    "src/helper/etcd": "cli faults/test_services.py",
    "src/common/expression": "format upkeep",
    "src/results/export": RESULTS,
    "src/helper/core": f"{POOL} helper writer dashboard",
    "src/helper/hold": POOL,
    "src/helper/ledger": f"{POOL} writer",
    "src/operator/load": "faults",
    "src/operator/local": "cli scaling",
    "src/common/place": "faults simulation",
    "src/helper/publish": f"{POOL} analysis",
    "src/results/reader": f"{RESULTS} cli load",
    "src/helper/relay": "cli faults simulation",
    "src/operator/scaling": "",
    "src/rank/sharing": f"{RANK} faults",
    "src/helper/stage": f"{POOL} client",
    "src/rank/uplink": f"{RANK} place faults simulation",
    "src/operator/verify": "load",
    "src/rank/writer": RANK,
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


def includers(module: str) -> set[str]:
    include = f'#include "{module.removeprefix("src/")}/'
    sources = (ROOT / "tests").rglob("*.[ch]pp")
    return {file.relative_to(ROOT).parts[1] for file in sources if include in file.read_text()}


def touched_by(path: PurePosixPath) -> list[str]:
    top, folder, module = ("/".join(path.parts[:depth]) for depth in (1, 2, 3))
    if top == "tests":
        if path.match("test_*.py"):
            return [str(path)]
        return ["tests" if folder in ("tests/support", "tests/conftest.py") else folder]
    if module in USERS and top == "src":
        names = [path.parts[2], "docs/test_source_tree.py", *USERS[module].split(), *includers(module)]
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
