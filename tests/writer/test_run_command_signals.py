"""A signal for a job under `tidepool run` reaches it, and only once."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from open_bugs.expecting import expect, open_bug
from support.processes import wait_until
from writer.ranks import judged


@pytest.mark.parametrize("sent", [signal.SIGTERM, signal.SIGUSR1])
def test_a_batch_system_s_signal_reaches_the_job(sent):
    text = f"import os, signal; signal.signal({sent:d}, lambda *_: os._exit(9)); print(flush=True); input()"
    with subprocess.Popen([*judged(), sys.executable, "-c", text], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as running:
        running.stdout.readline()
        running.send_signal(sent)
        assert running.wait(timeout=60) == 9


ROUND_S = 0.5  # The time that a sender has to reach all of a job's processes.

# Names each signal that it gets, and ends with SIGUSR2. With an argument it leaves its group or session.
LISTENER = """
import os, signal, sys
awaited = {signal.SIGINT, signal.SIGUSR1, signal.SIGUSR2}
signal.pthread_sigmask(signal.SIG_BLOCK, awaited)
signal.alarm(60)
if sys.argv[1:]:
    os.setsid() if sys.argv[1] == "detaches" else os.setpgrp()
print(flush=True)
while (got := signal.sigwait(awaited)) != signal.SIGUSR2:
    print(got.name, flush=True)
"""


@pytest.mark.parametrize("sent", [signal.SIGINT, signal.SIGUSR1])
@pytest.mark.parametrize("leaves", [[], ["leaves"]])
def test_a_signal_to_the_process_group_reaches_the_job_once(sent, leaves):
    with subprocess.Popen([*judged(), sys.executable, "-c", LISTENER, *leaves], stdout=subprocess.PIPE,
                          text=True, start_new_session=True) as running:
        def hears():
            assert running.stdout.readline() == f"{sent.name}\n"

        running.stdout.readline()
        for _ in range(3):
            running.send_signal(sent)
            hears()
            running.send_signal(signal.SIGSTOP)  # A second signal would merge with one that is pending.
            os.waitpid(running.pid, os.WUNTRACED)
            os.killpg(running.pid, sent)
            if not leaves:
                hears()
            running.send_signal(signal.SIGCONT)
            if leaves:
                hears()
            await_taking(running, sent)
        running.send_signal(signal.SIGUSR2)
        assert running.stdout.read() == "" and running.wait() == 0


def children_of(pid):
    """The job, and then the three processes that stand by."""
    def all_four():
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        return len(children) == 4 and [int(child) for child in children]

    return wait_until(all_four, what="the command's children")


@contextlib.contextmanager
def listening(*arguments):
    with subprocess.Popen([*judged(), sys.executable, "-c", LISTENER, *arguments], stdout=subprocess.PIPE,
                          text=True, start_new_session=True) as running:
        running.stdout.readline()
        yield running, children_of(running.pid)


def await_taking(running, sent):
    wait_until(lambda: not is_pending(running.pid, sent), what="the signal to be taken")


def heard_to_the_end(running):
    await_taking(running, signal.SIGUSR1)
    running.send_signal(signal.SIGUSR2)
    assert running.wait() == 0
    return running.stdout.read()


def heard_again(then, *arguments):
    """The signals after the first, if the command gets one and then those of its children that are chosen."""
    for _ in range(20):
        with listening(*arguments) as (running, children):
            chosen = then(running.pid, children)
            began = time.monotonic()
            running.send_signal(signal.SIGUSR1)
            time.sleep(0.02)
            for pid in chosen:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGUSR1)
            was_one_round = time.monotonic() - began < ROUND_S
            assert running.stdout.readline() == "SIGUSR1\n"
            heard = heard_to_the_end(running)
        if was_one_round:  # Otherwise this test, held up, has sent two signals.
            return heard
    pytest.fail("this process is too slow to signal five others in one round")


@pytest.mark.parametrize("then", [lambda _, children: children, lambda group, _: [-group]],
                         ids=["each", "group"])
def test_a_signal_that_is_sent_to_the_command_first_reaches_the_job_once(then):
    assert heard_again(then) == ""


def test_a_signal_to_each_process_reaches_a_job_outside_the_group_once():
    assert heard_again(lambda _, children: children, "leaves") == ""


@pytest.mark.parametrize("way", ["leaves", "detaches"])
def test_a_signal_to_each_process_of_the_session_reaches_the_job_once(way):
    assert heard_again(lambda ours, children: [pid for pid in children if os.getsid(pid) == ours], way) == ""


def test_a_signal_that_has_left_the_command_out_does_not_cancel_a_later_one():
    with subprocess.Popen([*judged(), sys.executable, "-c", LISTENER], stdout=subprocess.PIPE,
                          text=True) as running:
        running.stdout.readline()
        children = children_of(running.pid)
        for pid in children:
            os.kill(pid, signal.SIGUSR1)
        assert running.stdout.readline() == "SIGUSR1\n"
        wait_until(lambda: not set(children[1:]) & set(children_of(running.pid)), what="it to be forgotten")
        running.send_signal(signal.SIGUSR1)
        assert running.stdout.readline() == "SIGUSR1\n"
        running.send_signal(signal.SIGUSR2)


def test_a_search_for_the_job_s_words_does_not_find_the_command_too():
    with subprocess.Popen([*judged(), "sh", "-c", "echo; read solver"], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as running:
        running.stdout.readline()
        assert Path(f"/proc/{running.pid}/cmdline").read_text().rstrip("\0").endswith("tidepool\0run\0--")


@open_bug("nothing shows that the job has had it")
def test_a_signal_to_only_the_command_and_the_job_reaches_the_job_once():
    with listening() as (running, (solver, *_)):
        running.send_signal(signal.SIGSTOP)  # A second signal would merge with one that is pending.
        os.waitpid(running.pid, os.WUNTRACED)
        for pid in running.pid, solver:
            os.kill(pid, signal.SIGUSR1)
        assert running.stdout.readline() == "SIGUSR1\n"
        running.send_signal(signal.SIGCONT)
        expect(heard_to_the_end(running) == "", "it came twice")


def test_with_exec_the_job_is_the_only_process_and_gets_each_signal_once():
    with subprocess.Popen([*judged([], "--exec"), sys.executable, "-c", LISTENER], stdout=subprocess.PIPE,
                          text=True, start_new_session=True) as running:
        running.stdout.readline()
        assert Path(f"/proc/{running.pid}/task/{running.pid}/children").read_text() == ""
        for send in os.kill, os.killpg:
            send(running.pid, signal.SIGUSR1)
            assert running.stdout.readline() == "SIGUSR1\n"
        assert heard_to_the_end(running) == ""


def test_signals_in_quick_succession_all_arrive():
    with subprocess.Popen([*judged(), sys.executable, "-c", LISTENER], stdout=subprocess.PIPE,
                          text=True) as running:
        running.stdout.readline()
        for sent in signal.SIGUSR1, signal.SIGINT, signal.SIGUSR2:
            running.send_signal(sent)
            if sent != signal.SIGUSR2:
                await_taking(running, sent)
        assert sorted(running.stdout.read().split()) == ["SIGINT", "SIGUSR1"]


def is_pending(pid, sent):
    return int(Path(f"/proc/{pid}/status").read_text().split("ShdPnd:")[1].split()[0], 16) >> sent - 1 & 1
