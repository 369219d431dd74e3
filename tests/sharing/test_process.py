"""The shared uplink needs no set-up, takes nothing of the rank that starts it, and leaves nothing behind."""

import contextlib
import os
import pty
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from support.build import BUILD
from support.launchers import MPICH, OPEN_MPI
from support.processes import is_running, wait_until
from support.uplinks import await_no_uplink, uplinks
from support.writing import published

# It saves its block, says so in a file, and stays until the test lets it go.
RANK = """
import os, pathlib, sys, time, numpy, tidepool
file, ranks = pathlib.Path(sys.argv[1]), int(sys.argv[2])
block = int(os.environ.get("OMPI_COMM_WORLD_RANK") or os.environ.get("PMI_RANK") or sys.argv[3])
with tidepool.connect(file) as pool:
    sim = pool.open(file.parent.name, fields={"u": tidepool.Field((ranks,), "float32", ranks, lossless=True)})
    sim.put(0, "u", block, (block,), numpy.full(1, block, "float32"))
    sim.flush()
    file.with_name(f"saved-{os.getpid()}").touch()
    while not file.with_name("end").exists():
        time.sleep(0.02)
"""


class Ranks:
    """With a copy of the pool file, so that their uplinks are this test's alone."""

    def __init__(self, pool, folder, stack):
        self.pool, self.folder, self._stack = pool, folder, stack
        self.file = shutil.copy(pool.file, folder)
        self.processes = []

    def start(self, ranks=1, block=0, prefix=(), **options):
        command = [*prefix, sys.executable, "-c", RANK, self.file, ranks, block]
        self.processes.append(self._stack.enter_context(subprocess.Popen(list(map(str, command)), **options)))
        self._stack.callback(self.processes[-1].terminate)
        return self.processes[-1]

    def await_saved(self, count):
        """Returns the uplinks."""
        wait_until(lambda: len(list(self.folder.glob("saved-*"))) == count, 60, "the blocks to be saved")
        return uplinks(self.folder)

    def end(self):
        """Returns the published values."""
        (self.folder / "end").touch()
        assert [process.wait(60) for process in self.processes] == [0] * len(self.processes)
        await_no_uplink(self.folder)
        return published(self.pool, self.folder.name, 0)["u"][...].tolist()


@pytest.fixture
def ranks(shared_pool, tmp_path):
    with contextlib.ExitStack() as stack:
        yield Ranks(shared_pool, tmp_path, stack)


def stat(pid):
    """From the third field on: see proc(5)."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def has_children(parent):
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if int(stat(pid)[1]) == parent:
                return True
    return False


def open_files(pid):
    files = set()
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            files.add(str(descriptor.readlink()))
    return files


def tcp_links(pid):
    sockets = {f"socket:[{line.split()[9]}]" for line in Path("/proc/net/tcp").read_text().splitlines()[1:]}
    return open_files(pid) & sockets


def test_plain_processes_that_start_together_share_one(ranks):
    for block in range(6):
        ranks.start(6, block)
    [uplink] = ranks.await_saved(6)
    assert tcp_links(uplink) and not any(tcp_links(process.pid) for process in ranks.processes)
    assert ranks.end() == list(range(6))


@pytest.mark.parametrize("mpirun", [OPEN_MPI, MPICH], ids=["open-mpi", "mpich"])
def test_each_launch_has_its_own(ranks, mpirun):
    for launch in 1, 2:
        ranks.start(3, prefix=[*mpirun, "-n", 3], stdout=subprocess.PIPE)
        assert len(ranks.await_saved(3 * launch)) == launch
    assert ranks.end() == [0, 1, 2]


def test_it_takes_nothing_of_its_first_rank(ranks):
    terminal, console = pty.openpty()
    with open(terminal, "rb"), open(console, "wb"), open(ranks.folder / "checkpoint", "w") as checkpoint:
        rank = ranks.start(prefix=["setsid", "--ctty"], cwd=ranks.folder,
                           stdin=console, stdout=console, stderr=console, pass_fds=[checkpoint.fileno()])
        [uplink] = ranks.await_saved(1)
        parent, _, _, tty = map(int, stat(uplink)[1:5])
        assert parent != rank.pid and tty == 0 != int(stat(rank.pid)[4])
        assert not has_children(rank.pid)
        shared = open_files(uplink) & open_files(rank.pid)
        assert not {file for file in shared if not file.startswith("anon_inode:")}
        assert Path(f"/proc/{uplink}/cwd").readlink() == Path("/")
        assert ranks.end() == [0]


def test_it_has_the_cores_of_its_ranks_and_no_share_of_the_machine_beside_theirs(ranks):
    cores = sorted(os.sched_getaffinity(0))
    first = ranks.start(2, 0, prefix=["taskset", "-c", cores[0]])
    [uplink] = ranks.await_saved(1)
    assert os.sched_getaffinity(uplink) == {cores[0]}
    ranks.start(2, 1, prefix=["taskset", "-c", cores[-1]])
    ranks.await_saved(2)
    assert os.sched_getaffinity(uplink) == {cores[0], cores[-1]}
    assert os.getsid(uplink) == os.getsid(first.pid)
    assert ranks.end() == [0, 1]


def test_it_outlives_the_rank_that_started_it_and_ends_when_the_last_is_killed(ranks):
    first = ranks.start(2, 0, start_new_session=True)
    [uplink] = ranks.await_saved(1)
    last = ranks.start(2, 1)
    ranks.await_saved(2)
    os.killpg(first.pid, signal.SIGKILL)
    first.wait()
    assert is_running(uplink)
    last.kill()
    await_no_uplink(ranks.folder)


@pytest.mark.parametrize("program", [None, "#!/bin/sh\nexit 1\n"], ids=["missing", "broken"])
def test_without_the_program_a_rank_sends_by_itself(ranks, program):
    package = shutil.copytree(BUILD / "python/tidepool", ranks.folder / "python/tidepool")
    (package / "tidepool-uplink").write_text(program) if program else (package / "tidepool-uplink").unlink()
    rank = ranks.start(env=os.environ | {"PYTHONPATH": str(package.parent)}, stderr=subprocess.PIPE)
    assert ranks.await_saved(1) == [] and tcp_links(rank.pid)
    assert ranks.end() == [0] and rank.stderr.read() == b""


def name_of(uplink):
    sockets = [line.split() for line in Path("/proc/net/unix").read_text().splitlines()[1:]]
    files = open_files(uplink)
    [name] = {columns[7] for columns in sockets if len(columns) > 7 and f"socket:[{columns[6]}]" in files}
    return "\0" + name[1:]


def name_of_an_ended_uplink(ranks):
    first = ranks.start(2, 0)
    [uplink] = ranks.await_saved(1)
    name = name_of(uplink)
    ranks.processes.remove(first)
    first.kill()
    wait_until(lambda: not is_running(uplink), what="the uplink to end")
    return name


def test_a_rank_has_an_uplink_though_another_user_has_its_name(ranks):
    if os.geteuid() != 0:
        pytest.skip("another user's socket needs root")
    name = name_of_an_ended_uplink(ranks)
    with socket.socket(socket.AF_UNIX) as listening, socket.socket(socket.AF_UNIX) as bound:
        for squatter, taken in (listening, name), (bound, name + "-2"):
            os.fchown(squatter.fileno(), 65534, 65534)
            squatter.bind(taken)
        listening.listen()
        ranks.start(2, 1)
        assert len(ranks.await_saved(2)) == 1 and ranks.end() == [0, 1]


def test_a_rank_has_an_uplink_if_another_user_takes_its_name_as_it_dies(ranks):
    if os.geteuid() != 0:
        pytest.skip("another user's socket needs root")
    rank = ranks.start()
    [uplink] = ranks.await_saved(1)
    name = name_of(uplink)
    with socket.socket(socket.AF_UNIX) as squatter:
        os.fchown(squatter.fileno(), 65534, 65534)
        rank.send_signal(signal.SIGSTOP)
        try:
            os.waitpid(rank.pid, os.WUNTRACED)
            os.kill(uplink, signal.SIGKILL)
            wait_until(lambda: name[1:] not in Path("/proc/net/unix").read_text(), what="a free name")
            squatter.bind(name)
        finally:
            rank.send_signal(signal.SIGCONT)
        wait_until(lambda: set(uplinks(ranks.folder)) - {uplink}, 60, "another uplink")
        assert ranks.end() == [0]


def test_a_rank_sends_by_itself_if_a_stranger_has_the_name(ranks):
    with socket.socket(socket.AF_UNIX) as stranger:
        stranger.bind(name_of_an_ended_uplink(ranks))
        stranger.listen()
        stranger.settimeout(60)
        second = ranks.start(2, 1)
        with stranger.accept()[0] as link:
            link.sendall(link.recv(8).replace(b"?", b"!") + bytes(64))  # A proof with another key.
            assert ranks.await_saved(2) == [] and tcp_links(second.pid)
        assert ranks.end() == [0, 1]
