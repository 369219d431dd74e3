"""Makes killed.tar.xz: the helpers' folders and the store of a pool of 598ee29 that was killed in step 1.

Run it with PYTHONPATH set to this repository's tests/ and the build/python of 598ee29, and TIDEPOOL_BUILD to
that build.
"""

import contextlib
import json
import os
import pathlib
import tarfile
import tempfile

from support.cluster import Cluster
from support.small_run import assert_published, open_run, save

with tempfile.TemporaryDirectory() as scratch:
    with contextlib.closing(Cluster(pathlib.Path(scratch) / "site")) as cluster:
        cluster.start("s1", "s2", "s3")
        run = open_run(cluster.file, run="r")
        save(run, 0)
        assert_published(cluster.store, [0])
        save(run, 1, [0, 1, 2])
        cluster.kill()
        settings = cluster.settings()
        (cluster.dir / "name.json").write_text(json.dumps([settings["key"], settings["etcd"]["prefix"]]))
        with tarfile.open(pathlib.Path(__file__).with_name("killed.tar.xz"), "w:xz") as archive:
            for name in "s1", "s2", "s3", "store", "name.json":
                archive.add(cluster.dir / name, name)
os._exit(0)  # The pool is gone, so the run cannot be checked.
