"""A real Slurm cluster of two nodes, in namespaces that have no route to anything else."""

import contextlib
import os
import pty
import re
import secrets
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.build import TIDEPOOL, run_program
from support.processes import wait_until

NODES = ["n1", "n2"]
PATH = f"{TIDEPOOL.parent}:/usr/sbin:/usr/bin:/sbin:/bin"
# Every process ends with the first, which ends with the test's process.
UNSHARE = ["unshare", "--net", "--uts", "--pid", "--mount-proc", "--kill-child"]
# Slurm's look-ups need one address besides 127.0.0.1. The shell stays, to reap the daemons' orphans.
FIRST = "hostname localhost && ip link set lo up && ip address add 127.0.0.2/8 dev lo && echo && cat; exit"
SETTINGS = """
ClusterName={name}
SlurmctldHost=localhost(127.0.0.1)
SlurmUser=root
AuthInfo=socket={folder}/munge,cred_expire=5
StateSaveLocation={folder}/state
SlurmdSpoolDir={folder}/spool-%n
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdPidFile={folder}/slurmd-%n.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
MailProg=/bin/true
LaunchParameters=use_interactive_step
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_interval=1
MessageTimeout=60
NodeName=n1 NodeHostname=localhost NodeAddr=127.0.0.1 Port=7001 CPUs=16 RealMemory=64000
NodeName=n2 NodeHostname=localhost NodeAddr=127.0.0.1 Port=7002 CPUs=16 RealMemory=64000
PartitionName=all Nodes=ALL Default=YES
PartitionName=hidden Nodes=ALL Hidden=YES State=DOWN
"""


def unavailable():
    """Why this process cannot run a cluster, or None."""
    if os.geteuid() != 0:
        return "Slurm needs root"
    if not all(shutil.which(daemon, path=PATH) for daemon in ("slurmctld", "slurmd", "munged")):
        return "slurm-wlm or munge is not installed"
    return run_program(*UNSHARE, "true", check=False).stderr or None


@contextlib.contextmanager
def cluster(name="test"):
    """A running Slurm. Where none can run the test is skipped."""
    if reason := unavailable():
        pytest.skip(reason)
    with tempfile.TemporaryDirectory(prefix="slurm") as folder, subprocess.Popen(
            [*UNSHARE, "sh", "-c", FIRST], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            env={"PATH": PATH}) as holder:
        assert holder.stdout.readline(), "cannot make the namespaces"
        slurm = Slurm(Path(folder), holder.pid)
        try:
            slurm.start(name)
            yield slurm
        finally:
            print(slurm.log.read_text(errors="replace")[-8000:])  # Shown only for a test that failed.


class Slurm:
    def __init__(self, folder, holder):
        self.folder = folder
        self.log = folder / "log"
        self._holder = holder
        self._variables = dict(PATH=PATH, HOME=str(folder), SLURM_CONF=str(folder / "slurm.conf"),
                               PYTHONPATH=os.environ["PYTHONPATH"])

    def inside(self, cwd=None):
        """What to put before a command, to run it on the cluster's login node."""
        spaces = f"/proc/{self._holder}/ns"
        return ["nsenter", f"--net={spaces}/net", f"--uts={spaces}/uts", f"--mount={spaces}/mnt",
                f"--pid={spaces}/pid_for_children", "env", "-i", f"--chdir={cwd or self.folder}",
                *(f"{name}={value}" for name, value in self._variables.items())]

    def run(self, *command, cwd=None, **options):
        return run_program(*self.inside(cwd), *command, stdin=subprocess.DEVNULL, **options)

    def shell(self, text, **options):
        return self.run("bash", "-ec", text, **options)

    def type(self, command, typed, cwd=None):
        """Starts a shell on a terminal with the command, types a line, and returns what it shows."""
        terminal, console = pty.openpty()
        with subprocess.Popen([*self.inside(cwd), "timeout", "--signal=KILL", "120",
                               "setsid", "--wait", "--ctty", "bash", "-c", command],
                              stdin=console, stdout=console, stderr=console):
            os.close(console)
            shown = b""
            with contextlib.suppress(OSError):  # The terminal has been closed.
                while not re.search(rb"[#$] $", shown):
                    shown += os.read(terminal, 4096)
                os.write(terminal, f"{typed}; exit\n".encode())
                while True:
                    shown += os.read(terminal, 4096)
            os.close(terminal)
        return shown.decode(errors="replace")

    def jobs(self, *options):
        return self.run("squeue", "--all", "--array", "--noheader", "--format=%i", *options).stdout.split()

    def await_jobs(self):
        wait_until(lambda: not self.jobs(), 120, "Slurm's jobs to end")

    def start(self, name):
        self.folder.chmod(0o755)
        self.log.touch()
        (self.folder / "slurm.conf").write_text(SETTINGS.format(name=name, folder=self.folder))
        (self.folder / "key").write_bytes(secrets.token_bytes(128))
        (self.folder / "key").chmod(0o600)
        self.shell("munged --force --socket=$HOME/munge --key-file=$HOME/key --pid-file=$HOME/munge.pid "
                   "--seed-file=$HOME/seed --log-file=$HOME/munge.log")
        for daemon in "slurmctld -c", *(f"slurmd -N {node}" for node in NODES):
            self.shell(f"{daemon} -D >>log 2>&1 &")
        wait_until(lambda: self.shell("sinfo -h -p all -o %T", check=False).stdout == "idle\n", 60,
                   "Slurm's nodes to be idle")
