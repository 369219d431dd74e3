"""However Python ends, its puts are saved, and a loss shows in its status."""

import sys

import pytest

import tidepool
from support.build import run_program
from support.writing import published
from writer.ranks import PRELUDE, assert_quiet, environment, run

# Each is given a function that opens the run and puts its blocks.
ENDINGS = {
    "thread of a worker": """
import multiprocessing, threading
def late():
    threading.main_thread().join(); write()
worker = multiprocessing.Process(target=lambda: threading.Thread(target=late).start())
worker.start(); worker.join(); sys.exit(worker.exitcode)""",
    "thread of a worker that has connected": """
import multiprocessing, threading
def late(first):
    threading.main_thread().join(); first.open(sys.argv[2], fields=sim._fields); write()
def work():
    start(2); threading.Thread(target=late, args=[pool]).start()
worker = multiprocessing.Process(target=work)
worker.start(); worker.join(); sys.exit(worker.exitcode)""",
    "worker that ends as in Python 3.13": """
import multiprocessing.util as util, multiprocessing, contextlib
def work():
    finalize, leave, util._exit_function = util._exit_function, os._exit, lambda: None
    def end(status):
        os._exit = leave
        with contextlib.suppress(SystemExit): finalize()
        leave(status)
    if sys.version_info < (3, 13): os._exit = end
    write()
worker = multiprocessing.get_context("fork").Process(target=work)
worker.start(); worker.join(); sys.exit(worker.exitcode)""",
    "early exit handler": "EARLY.append(lambda: send()); start(2)",
    "exit handler that connects": "EARLY.append(lambda: (write(), globals().update(pool=None, sim=None)))",
    "restored stderr": "EARLY.append(lambda: setattr(sys, 'stderr', sys.__stderr__)); write()",
    "closed stderr": "sys.stderr = open(os.devnull, 'w'); write(); sys.stderr.close(); del pool, sim",
}
# Registered before the package is imported, so it runs after the package's own.
EARLY = "import atexit; EARLY = []; atexit.register(lambda: [handler() for handler in EARLY])"


@pytest.mark.parametrize("ending", ENDINGS)
def test_steps_are_saved_and_a_gap_fails_the_process(shared_pool, ending):
    def write(name, last):
        text = f"def send(): put(range(5), 0); put(range({last}), 1)\ndef write(): start(2); send()\n"
        return run(shared_pool, name, text + ENDINGS[ending], first=EARLY)

    assert_quiet(write(ending, 5))
    assert tidepool.results(shared_pool.store)[ending].steps() == [0, 1, 2, 3, 4]
    rank = write(f"{ending} gap", 4)
    assert rank.returncode == 120 and rank.stderr.count("step 4 of") == 1, rank.stderr


def test_a_global_may_send_as_it_is_destroyed(shared_pool):
    assert_quiet(run(shared_pool, "destroyed", """
class Last:
    def __del__(self):
        self.sim.put(1, "u", 0, (0,), self.values)
start(); put([0])
last = Last(); last.pool, last.sim, last.values = pool, sim, numpy.ones(4, "float32")"""))
    assert published(shared_pool, "destroyed", 1)


def test_a_worker_whose_module_connects_as_it_is_imported(shared_pool, tmp_path):
    (tmp_path / "main.py").write_text(PRELUDE + """
import multiprocessing
start(run="r")
def work():
    put(range(50))
if __name__ == "__main__":
    worker = multiprocessing.get_context("forkserver").Process(target=work)
    worker.start(); worker.join(); sys.exit(worker.exitcode)""")
    run_program(sys.executable, tmp_path / "main.py", shared_pool.file, "imported", env=environment(RANK=0))
    assert published(shared_pool, "imported", 49)


WAITS = {
    "joins": """
    for other in threading.enumerate():
        if other is not threading.current_thread(): other.join()""",
    "counts": """
    while threading.active_count() > 2: time.sleep(0.01)""",
}


@pytest.mark.parametrize("wait", WAITS)
def test_a_worker_ends_though_one_of_its_threads_waits_for_all_others(shared_pool, wait):
    assert_quiet(run(shared_pool, wait, f"""
import multiprocessing, threading
def last():
    threading.main_thread().join(){WAITS[wait]}
    put([1])
def work():
    start(); put([0]); threading.Thread(target=last).start()
worker = multiprocessing.Process(target=work)
worker.start(); worker.join(20); worker.kill(); sys.exit(worker.exitcode != 0)"""))
    assert tidepool.results(shared_pool.store)[wait].steps() == [0, 1]
