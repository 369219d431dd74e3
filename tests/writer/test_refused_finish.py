"""A connection goes on as before once the pool has refused its end."""

import os
import subprocess
import sys

import pytest

import tidepool
from support.small_run import assert_published, open_run, save


def test_a_refused_finish_has_no_effect(pool):
    early = open_run(pool.file, run="r")
    save(early, 0)
    peer = ("import os, sys; from support.small_run import open_run, save; "
            "save(open_run(sys.argv[1], run='r'), 1, [0]); os._exit(0)")
    subprocess.run([sys.executable, "-c", peer, pool.file], check=True,
                   env={**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)})
    with pytest.raises(tidepool.Conflict):
        early.finish(0)
    save(early, 1, [1, 2, 3])
    early.finish(1)
    assert_published(pool.store, [0, 1])
