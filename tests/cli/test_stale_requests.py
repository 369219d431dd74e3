"""A request that a link has held back until others have carried it out."""

import contextlib
import re
import select
import socket
import threading
import time

import numpy as np

import tidepool
from support.build import run_tidepool
from support.processes import wait_until
from support.writing import save

FIELDS = {"u": tidepool.Field((1,), "int8", 1)}


class HoldingProxy:
    """Holds back the first request that names `work`, and all that follows on its connection."""

    def __init__(self, address):
        host, port = address.rsplit(":", 1)
        self.target = host, int(port)
        self.first, self.released = threading.Lock(), threading.Event()
        self.listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(3)]
        self.seeds = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in self.listeners]
        for listener in self.listeners:
            threading.Thread(target=self.serve, args=[listener], daemon=True).start()

    def serve(self, listener):
        with (contextlib.suppress(OSError), listener, listener.accept()[0] as near,
              socket.create_connection(self.target) as far):
            listener.close()  # Or a second call would hang until the helper has given up the held link.
            while data := (source := select.select([near, far], [], [])[0][0]).recv(65536):
                if source is near and b"work" in data and self.first.acquire(blocking=False):
                    self.released.wait()
                (far if source is near else near).sendall(data)
            if self.released.is_set():
                time.sleep(2)  # The link's end comes later still.


def behind_a_proxy(pool):
    proxy, file = HoldingProxy(pool.settings()["seeds"][0]), pool.dir / "proxied.toml"
    file.touch(0o600)
    file.write_text(re.sub(r"(?s)seeds = \[.*?\]", f"seeds = {proxy.seeds}", pool.file.read_text()))
    return proxy, file


def test_a_late_open_does_not_declare_a_renamed_run_again(pool):
    proxy, file = behind_a_proxy(pool)
    with tidepool.connect(file, uplink="private") as client:
        sim = client.open("jet", "work", fields=FIELDS)
        assert proxy.first.locked()
        save(sim, 0, "u", 0, (0,), np.int8([1]))
        sim.finish(0)
        wait_until(tidepool.results(pool.store).run("jet", "work").closed, what="the run to close")
        (pool.store / "jet/work").rename(pool.store / "jet/final")
        proxy.released.set()
        time.sleep(2)
        assert not (pool.store / "jet/work").exists()


def test_a_late_close_does_not_close_the_next_run_of_that_name(pool):
    proxy, file = behind_a_proxy(pool)
    with tidepool.connect(pool.file, uplink="private") as client:
        save(client.open("jet", "work", fields=FIELDS), 0, "u", 0, (0,), np.int8([1]))
    run_tidepool("close", file, "jet", "--run", "work")
    assert proxy.first.locked()
    wait_until(tidepool.results(pool.store).run("jet", "work").closed, what="the run to close")
    (pool.store / "jet/work").rename(pool.store / "jet/final")
    with tidepool.connect(pool.file, uplink="private") as client:
        sim = client.open("jet", "work", fields=FIELDS)
        save(sim, 0, "u", 0, (0,), np.int8([2]))
        proxy.released.set()
        time.sleep(2)
        namesake = tidepool.results(pool.store).run("jet", "work")
        assert not namesake.closed()
        save(sim, 1, "u", 0, (0,), np.int8([3]))
        assert namesake.wait(1, timeout=30)["u"][...].tolist() == [3]
