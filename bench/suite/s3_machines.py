"""S3 servers (MinIO) on machines of a capped cluster, and the ways in which one can be ill.

As a program, this file answers every request with an error.
"""

import contextlib
import http.server
import os
import secrets
import signal
import subprocess
import sys
from collections.abc import Iterator
from typing import TYPE_CHECKING
from unittest import mock

if TYPE_CHECKING:
    from suite.machines import Cluster

PORT = 9000


@contextlib.contextmanager
def s3_keys() -> Iterator[None]:
    """For the servers and clients that start in the block."""
    secret = secrets.token_hex(16)
    with mock.patch.dict(os.environ, AWS_ACCESS_KEY_ID="tidepool", MINIO_ROOT_USER="tidepool",
                         AWS_SECRET_ACCESS_KEY=secret, MINIO_ROOT_PASSWORD=secret, AWS_SESSION_TOKEN="",
                         AWS_REGION="us-east-1", MINIO_BROWSER="off", MINIO_UPDATE="off", no_proxy="*"):
        yield


class S3Machine:
    """Its files are in memory, on a mount that only it sees, so that its link is what limits it."""

    def __init__(self, cluster: "Cluster", minio: str) -> None:
        self.cluster = cluster
        self.minio = minio
        self.machine = cluster.add_machine()
        self.mbit_s = cluster.mbit_s
        self.endpoint = f"http://{self.machine.address}:{PORT}"
        self.location = f"s3://tidepool/store?endpoint={self.endpoint}"
        self.folder = cluster.path(self.machine.address)
        self.folder.mkdir()
        script = 'mount -t tmpfs -o size=16g tmpfs "$0" && mkdir -p "$0/data/tidepool" && echo && exec cat'
        self.mount = subprocess.Popen(["unshare", "--mount", "sh", "-c", script, self.folder],
                                      stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.mount.stdout and self.mount.stdout.readline(), "cannot mount a tmpfs"
        self.inside = ["nsenter", f"--mount=/proc/{self.mount.pid}/ns/mnt"]
        self.start()

    def start(self) -> None:
        self.server = self.cluster.start(self.machine, *self.inside, "env", f"HOME={self.folder}", self.minio,
                                         "server", "--quiet", "--address", f"{self.machine.address}:{PORT}",
                                         self.folder / "data")

    def await_serving(self) -> None:
        self.cluster.await_server(f"{self.endpoint}/minio/health/cluster")

    def cap(self, mbit_s: float) -> None:
        self.mbit_s = mbit_s
        self.cluster.switch.cap(self.machine.port, mbit_s)
        self.machine.cap("wire", mbit_s)

    def received_bytes(self) -> int:
        return self.cluster.switch.sent_bytes(self.machine.port)

    def used_bytes(self) -> int:
        space = os.statvfs(f"/proc/{self.mount.pid}/root{self.folder}")
        return (space.f_blocks - space.f_bfree) * space.f_frsize

    def count_files(self) -> int:
        """MinIO keeps a folder with an xl.meta for each."""
        bucket = f"/proc/{self.mount.pid}/root{self.folder}/data/tidepool"
        return sum("xl.meta" in names for _, _, names in os.walk(bucket))

    def kill(self) -> None:
        self.server.kill()
        self.server.wait()

    @contextlib.contextmanager
    def slow(self) -> Iterator[None]:
        usual = self.mbit_s
        self.cap(usual / 10)
        yield
        self.cap(usual)

    @contextlib.contextmanager
    def full(self) -> Iterator[None]:
        self.resize(self.used_bytes() + (8 << 20))
        filler = f"/proc/{self.mount.pid}/root{self.folder}/filler"
        with contextlib.suppress(OSError), open(filler, "wb", buffering=0) as file:
            while file.write(bytes(1 << 16)):
                pass
        yield
        os.remove(filler)
        self.resize(16 << 30)

    def resize(self, size: int) -> None:
        subprocess.run([*self.inside, "mount", "-o", f"remount,size={size}", self.folder], check=True)

    @contextlib.contextmanager
    def silent(self) -> Iterator[None]:
        self.server.send_signal(signal.SIGSTOP)
        yield
        self.server.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def failing(self) -> Iterator[None]:
        self.kill()
        self.server = self.cluster.start(self.machine, sys.executable, __file__, self.machine.address)
        yield
        self.kill()
        self.start()
        self.await_serving()


class Failing(http.server.BaseHTTPRequestHandler):
    def refuse(self) -> None:
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.send_error(500)

    do_GET = do_PUT = do_HEAD = do_POST = do_DELETE = refuse


if __name__ == "__main__":
    http.server.ThreadingHTTPServer((sys.argv[1], PORT), Failing).serve_forever()
