"""Pools on each kind of store, and their archives: RELEASE-STORE-ENDING.tar.xz beside this file.

An archive has the pool file, etcd's folder, the helpers' folders and the store, without its ballast.
"""

import contextlib
import re
import shutil
from pathlib import Path

from support.bucket import serve_bucket
from support.cluster import SEEDS, Cluster

ARCHIVES = Path(__file__).parent
STORES, ENDINGS = ("folder", "bucket", "shards"), ("stopped", "killed")


class FolderStore:
    def __init__(self, folder, shards=()):
        self.folder = folder
        parts = "|".join(str(folder / name) for name in shards)
        self.location = f"shards://{parts}" if shards else str(folder)

    @contextlib.contextmanager
    def outage(self):
        away = self.folder.rename(self.folder.with_name("away"))
        yield
        away.rename(self.folder)

    def remove(self, name):
        for folder in [*self.folder.glob(name), *self.folder.glob(f"*/{name}")]:
            shutil.rmtree(folder)

    def save(self, folder):
        shutil.copytree(self.folder, folder)

    def load(self, folder):
        shutil.rmtree(self.folder)
        folder.rename(self.folder)


class BucketStore:
    def __init__(self, server):
        self.server, self.location = server, server.location

    @contextlib.contextmanager
    def outage(self):
        self.server.full = True
        yield
        self.server.full = False

    def remove(self, name):
        with self.server.lock:
            for key in [key for key in self.server.objects if key.startswith(f"{name}/")]:
                del self.server.objects[key]

    def save(self, folder):
        for key, body in self.server.objects.items():
            (folder / key).parent.mkdir(parents=True, exist_ok=True)
            (folder / key).write_bytes(body)

    def load(self, folder):
        files = filter(Path.is_file, folder.rglob("*"))
        self.server.objects = {str(file.relative_to(folder)): file.read_bytes() for file in files}


@contextlib.contextmanager
def new_site(folder, kind, monkeypatch):
    """Yields a cluster with no helper running, and its store."""
    with contextlib.ExitStack() as stack:
        if kind == "bucket":
            store = BucketStore(stack.enter_context(serve_bucket(monkeypatch)))
        else:
            store = FolderStore(folder / "store", ("a", "b", "c") if kind == "shards" else ())
        yield stack.enter_context(contextlib.closing(Cluster(folder / "site", store=store.location))), store


def pack(cluster, store, folder):
    """Into a new folder."""
    store.save(folder / "store")
    cluster.back_up().rename(folder / "etcd")
    shutil.copy(cluster.file, folder)
    for name in SEEDS:
        shutil.copytree(cluster.dir / name, folder / name)
        note_places(folder / name, "", "")
    for ballast in list(folder.rglob(".ballast")):
        shutil.rmtree(ballast)


def unpack(cluster, store, archive):
    """As if the recorded pool had always been where this one is. Nothing is left of this one's `init`."""
    folder = cluster.dir / "unpacked"
    shutil.unpack_archive(ARCHIVES / f"{archive}.tar.xz", folder)
    store.load(folder / "store")
    cluster.restore_etcd(folder / "etcd")
    own = cluster.file.read_text()
    cluster.file.write_text(re.sub(r"(?m)^(seeds|store|endpoints) = .*",
                                   lambda line: re.search(f"(?m)^{line[1]} = .*", own)[0],
                                   (folder / cluster.file.name).read_text()))
    for name in SEEDS:
        home = (folder / name).rename(cluster.dir / name)
        note_places(home, store.location, str(home))


def note_places(helper_folder, *places):
    """Its file `store` is `[the store's id, the store's location, the helper's folder]`, in MessagePack."""
    note = helper_folder / "store"
    old = note.read_bytes()
    id_ends = 3 + old[2] if old[1] == 0xD9 else 2 + old[1] - 0xA0
    texts = (b"\xda" + len(place).to_bytes(2) + place.encode() for place in places)
    note.write_bytes(old[:id_ends] + b"".join(texts))
