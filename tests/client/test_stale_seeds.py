"""A rank needs any one running seed, whatever has become of the others."""

import contextlib
import json
import re
import socket
from concurrent.futures import ThreadPoolExecutor

import tidepool

FIELDS = {"u": tidepool.Field((1,), "float32", 1, lossless=True)}
RANKS = 12


def open_through(pool, stale_seeds, folder):
    seeds = json.dumps([*stale_seeds, pool.settings()["seeds"][0]])
    (folder / "pool.toml").write_text(re.sub(r"seeds = \[[^]]*]", f"seeds = {seeds}", pool.file.read_text()))

    def open_run(rank):
        with tidepool.connect(folder, uplink="private") as client:
            return client.open(f"jet-{rank}", fields=FIELDS).name

    with ThreadPoolExecutor(RANKS) as threads:
        assert list(threads.map(open_run, range(RANKS))) == [f"jet-{rank}" for rank in range(RANKS)]


def test_the_others_belong_to_another_pool_now(shared_pool, make_pool, tmp_path):
    open_through(shared_pool, [helper["address"] for helper in make_pool(6).helpers()], tmp_path)


def test_the_others_say_nothing(shared_pool, tmp_path):
    with contextlib.ExitStack() as stack:
        mute = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(31)]
        open_through(shared_pool, [f"127.0.0.1:{server.getsockname()[1]}" for server in mute], tmp_path)
