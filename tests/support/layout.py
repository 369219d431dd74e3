"""Where a run's files lie in a store. No test or benchmark spells such a path itself.

A path that a test spells goes stale when the layout changes, and a check that some files are absent then
passes for ever. So `RunPaths` finds the run's files from its declaration, and fails if there is none. It
knows the layouts of earlier releases too, which the recorded stores keep. See docs/formats.md.
"""

import fnmatch
import glob
import re
import time
from pathlib import Path, PurePosixPath

NESTED_VERSION = 4  # Of a declaration.
POINTER_KIND = 60
ENVELOPE_BYTES = 24
SHORT_TEXT = 0xA0  # In MessagePack, plus the length.
LONG_TEXT_LENGTH_BYTES = {0xD9: 1, 0xDA: 2}
UINT64 = 0xCF


class UnknownRun(LookupError):
    """Not an AssertionError, which a test that is expected to fail may accept."""


class _Parts:
    """`folder` has what users keep of a run, with copies of its ledger's `epochs` and snapshots.

    `chain` has the originals, and also those of any copy of the run that has gone on under another name.
    """

    def __init__(self, folder, chain):
        self.folder = folder
        self.manifests, self.steps = folder / "manifests", folder / "steps"
        self.closed, self.finished, self.deleted = folder / "closed", folder / "finished", folder / "deleted"
        self.epochs, self.ledgers = folder / "epochs", folder / "ledgers"
        self.chain = chain

    def manifest(self, index):
        return self.numbered("manifests", index)

    def step(self, index):
        return self.numbered("steps", index)

    def epoch(self, number):
        return self.epochs / f"{number:012}"

    def link(self, number):
        """A pattern for that link of the chain."""
        return self.chain / f"*-{number:012}"

    def numbered(self, kind, index):
        """Such as the "attributes", "digests" or "late" of a step."""
        return self.folder / kind / f"{index:012}"


class RunPaths(_Parts):
    """The files of the run that has this name now, or of the simulation's only run.

    It keeps naming them after the run is moved, deleted or replaced. `home` is the folder that users move.
    `store` is a folder, or a server of support.bucket, in which `str()` of a path is its key.
    """

    def __init__(self, store, name, run=None):
        self.store = _Bucket(store) if hasattr(store, "objects") else _Folder(store)
        if run is None:
            runs = _runs(self.store, name)
            if len(runs) != 1:
                raise UnknownRun(f"{store} should have one run of {name}, and has {runs}")
            [run] = runs
        self.home = self.store.root / name / run
        first = self.home / "declaration"
        if (declared := self.store.read(first)) is None:
            raise UnknownRun(f"{store} has no run {name}/{run}")
        self.identity = []  # The files that tie the name to this run.
        for self.pointer in reversed([first, *self.store.glob(self.home / "head" / "[0-9]*")]):
            contents = self.store.read(self.pointer)
            if int.from_bytes(contents[4:6], "little") != POINTER_KIND:  # A run of an earlier release.
                self.uid, self.declaration, self.identity = _uid_in(declared), first, [first]
                is_nested = int.from_bytes(declared[6:8], "little") == NESTED_VERSION
                folder = self.home / self.uid if is_nested else self.home
                break
            self.uid = f"{int.from_bytes(contents[ENVELOPE_BYTES + 3:] or contents[-1:]):016x}"
            folder = self.home / self.uid
            self.declaration = folder / "declaration"
            if self.store.glob(folder / "*") or self.store.glob(folder / "*" / "*"):
                self.identity = [self.pointer, self.declaration]
                break
        else:
            raise UnknownRun(f"no pointer of {name}/{run} in {store} leads to a run")
        super().__init__(folder, chain=self.store.root / ".ledgers" / str(self.uid))

    def links(self):
        return self.store.glob(self.chain / ("*-" + "[0-9]" * 12))

    def set_aside(self, path):
        """Where helpers put one of these files while the run's folder is out of the store."""
        return self.store.root / ".removed" / self.uid / path.relative_to(self.store.root)

    def step_files(self, pattern="*"):
        """Those of all steps. The pool may be deleting some meanwhile."""
        return self.store.glob(self.steps / "*" / pattern)

    def published(self):
        """The indexes of the steps that have a manifest or a tombstone."""
        return [int(file.name) for file in self.store.glob(self.manifests / ("[0-9]" * 12))]


class RunPattern(_Parts):
    """For a run that this build has yet to declare. The paths have `*` for what is not known beforehand.

    They suit glob, `matches` and the faults of faults.rig.shim. Conclude nothing from finding no match.
    """

    def __init__(self, store="", name="*", run="*"):
        self.pointer = PurePosixPath(store, name, run, "declaration")
        folder = PurePosixPath(store, name, run, "*")
        self.declaration = folder / "declaration"
        super().__init__(folder, chain=PurePosixPath(store, ".ledgers", "*"))


def matches(key, pattern):
    """Whether a bucket's key is that file, or lies in that folder."""
    return fnmatch.fnmatchcase(key, str(pattern)) or fnmatch.fnmatchcase(key, f"{pattern}/*")


def is_manifest(key):
    """Of any run. The mark that follows a manifest is none."""
    return re.search(r"/manifests/\d+$", key) is not None


def runs_of(store, name):
    """The `RunPaths` of every run of a simulation in a folder. It must have one."""
    if not (runs := _runs(_Folder(store), name)):
        raise UnknownRun(f"{store} has no run of {name}")
    return [RunPaths(store, name, run) for run in runs]


def await_run(store, name, run=None, timeout=60):
    """The `RunPaths` of a run that another process, or the pool itself, is about to declare."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            return RunPaths(store, name, run)
        except UnknownRun:
            if time.monotonic() > deadline:
                raise
        time.sleep(0.05)


def _runs(store, name):
    return [file.parent.name for file in store.glob(store.root / name / "*" / "declaration")]


def _uid_in(declaration):
    """In hexadecimal. A declaration begins with `[name, run, uid]`, and the first release's had no uid."""
    at = re.compile(rb"(?:[\x90-\x9f]|\xdc..)*", re.DOTALL).match(declaration, ENVELOPE_BYTES).end()
    for _text in "name", "run":
        size = LONG_TEXT_LENGTH_BYTES.get(declaration[at], 0)
        length = int.from_bytes(declaration[at + 1:at + 1 + size]) if size else declaration[at] - SHORT_TEXT
        at += 1 + size + length
    return declaration[at + 1:at + 9].hex() if declaration[at] == UINT64 else None


class _Folder:
    def __init__(self, folder):
        self.root = Path(folder)

    def read(self, file):
        return file.read_bytes() if file.is_file() else None

    def glob(self, pattern):
        """Path.glob would fail on a folder that is deleted meanwhile."""
        found = glob.glob(str(pattern.relative_to(self.root)), root_dir=self.root, include_hidden=True)
        return sorted(self.root / file for file in found)


class _Bucket:
    root = PurePosixPath()

    def __init__(self, server):
        self.server = server

    def read(self, file):
        return self.server.objects.get(str(file))

    def glob(self, pattern):
        keys = map(PurePosixPath, list(self.server.objects))
        return sorted(key for key in keys if len(key.parts) == len(pattern.parts) and key.match(str(pattern)))
