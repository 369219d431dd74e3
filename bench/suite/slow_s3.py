"""A real S3 server behind a proxy that holds each request back. As a program, this file is that proxy."""

import asyncio
import contextlib
import json
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

TESTS = Path(__file__).resolve().parents[2] / "tests"
METHODS = (b"GET ", b"PUT ", b"HEAD ", b"DELETE ")


@contextlib.contextmanager
def slow_s3(request_s: float) -> Iterator[str | None]:
    """Yields the store's location, with its keys in the environment. None if no server is installed."""
    command = [sys.executable, "-m", "support.s3", sys.executable, __file__, str(request_s)]
    with subprocess.Popen(command, cwd=TESTS, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as server:
        assert server.stdout
        line = server.stdout.readline()
        port, variables = json.loads(line) if line.startswith(b"[") else (None, {})
        with mock.patch.dict(os.environ, variables):
            yield f"s3://tidepool/store?endpoint=http://127.0.0.1:{port}" if port else None


async def pass_on(source: asyncio.StreamReader, target: asyncio.StreamWriter, request_s: float) -> None:
    with contextlib.suppress(OSError), contextlib.closing(target):
        while data := await source.read(1 << 20):
            if data.startswith(METHODS):
                await asyncio.sleep(request_s)
            target.write(data)
            await target.drain()


async def serve_until_input_ends(request_s: float) -> None:
    async def serve(requests: asyncio.StreamReader, client: asyncio.StreamWriter) -> None:
        answers, server = await asyncio.open_connection("127.0.0.1", port)
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.gather(pass_on(requests, server, request_s), pass_on(answers, client, 0))

    port = os.environ["TIDEPOOL_TEST_S3_ENDPOINT"].rpartition(":")[2]
    proxy = await asyncio.start_server(serve, "127.0.0.1", 0, backlog=1024)
    variables = {name: value for name, value in os.environ.items() if name.startswith(("AWS_", "no_proxy"))}
    # With no delay the proxy would only add its own.
    print(json.dumps([proxy.sockets[0].getsockname()[1] if request_s else port, variables]), flush=True)
    await asyncio.to_thread(sys.stdin.read)


if __name__ == "__main__":
    asyncio.run(serve_until_input_ends(float(sys.argv[1])))
