"""What the machine allows: plain TCP into the service's cores, and synced writes."""

import socket
import subprocess
import sys
import time

from suite.setting import ROOT, Figures, Setting, output_of, pinned

TCP_LIMIT = ROOT / "bench" / "network" / "tcp_limit.py"


def tcp(setting: Setting) -> Figures:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    receive = [*pinned(setting.service_cores), sys.executable, str(TCP_LIMIT), "receive", f"--port={port}"]
    with subprocess.Popen([*receive, "--host=127.0.0.1", "--congestion=reno"]) as receiver:
        try:
            time.sleep(0.5)
            streams = [f"127.0.0.1:{port}"] * len(setting.rank_cores)
            return {"gb_s": float(output_of(*pinned(setting.rank_cores), sys.executable, TCP_LIMIT, "send",
                                            "--seconds=2", "--congestion=reno", *streams))}
        finally:
            receiver.kill()


def disk(setting: Setting) -> Figures:
    with setting.folder() as folder:
        script = ROOT / "bench" / "limits" / "synced_writes.py"
        cores = setting.service_cores
        output = output_of(*pinned(cores), sys.executable, script, folder, f"--writers={2 * len(cores)}")
    return {"written_gb_s": float(output)}
