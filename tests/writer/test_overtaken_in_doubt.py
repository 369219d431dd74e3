"""A connection that another has overtaken cannot learn where its writer stands."""

import contextlib
import socket
import threading

import tidepool
from support.cluster import SEEDS, Cluster, free_port
from support.processes import wait_until

OFFER_PIECE, FIND_STEP = (3).to_bytes(2, "little"), (9).to_bytes(2, "little")


class Proxies(contextlib.ExitStack):
    """Once they are `armed`, a rank's question for its seat cuts the pool off until `up` is set.

    An offer of a piece waits until `offers_pass` is set.
    """

    def __init__(self, cluster):
        super().__init__()
        self.armed, self.up = False, threading.Event()
        self.offers_pass = threading.Event()
        for event in self.up, self.offers_pass:
            event.set()
            self.callback(event.set)
        for name, port in cluster.ports.items():
            server = self.enter_context(socket.create_server(("127.0.0.1", port)))
            cluster.ports[name], cluster.options[name] = free_port(), ("--advertise", f"127.0.0.1:{port}")
            threading.Thread(target=self._accept, args=(server, cluster.ports[name]), daemon=True).start()

    def _accept(self, server, port):
        while server.fileno() >= 0:
            with contextlib.suppress(OSError):
                ends = server.accept()[0], socket.create_connection(("127.0.0.1", port))
                for pair in ends, ends[::-1]:
                    threading.Thread(target=self._pump, args=pair, daemon=True).start()

    def _pump(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if self.armed and data[24:26] == FIND_STEP:  # Small frames come one at a time.
                    self.armed = False
                    self.up.clear()
                self.up.wait()
                if data[24:26] == OFFER_PIECE:
                    self.offers_pass.wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


def test_a_step_that_was_in_doubt_is_never_busy(connect, tmp_path):
    with contextlib.closing(Cluster(tmp_path / "site")) as cluster, Proxies(cluster) as proxies:
        cluster.start(*SEEDS)
        overtaken, rival = (connect(cluster.file).open("jet", "r", writer=0, writers=2) for _ in range(2))
        for number in 10, 20:
            rival.step(number).submit()
        rival.flush()
        step, proxies.armed = overtaken.step(20), True
        wait_until(lambda: step.end() == tidepool.Outcome.IN_DOUBT, what="the step to be in doubt")
        assert step.end() == tidepool.Outcome.IN_DOUBT
        proxies.offers_pass.clear()
        proxies.up.set()
        assert tidepool.Outcome.BUSY not in [step.end() for _ in range(3)]
        proxies.offers_pass.set()
        wait_until(lambda: step.end() == tidepool.Outcome.SAVED, what="the step to be found")
