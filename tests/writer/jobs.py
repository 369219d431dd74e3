"""Jobs for `tidepool run`: their scripts, and the steps that they leave."""

import shlex

import tidepool
from support.build import run_program
from writer.ranks import command, environment

ONE_STEP = """
sim = tidepool.connect(sys.argv[1]).open(sys.argv[2], writer=rank, writers=2)
with sim.step({0}) as step: step.put("t", {0})
"""

IN_WORKERS = """
import multiprocessing
for step in range(2 - rank):
    worker = multiprocessing.Process(target=lambda: (start(2), put([step], rank), pool.close()))
    worker.start(); worker.join()"""


def script(pool, name, *texts, then=""):
    return ["sh", "-ec", "".join(shlex.join(command(pool, name, text)) + "\n" for text in texts) + then]


def job(*words, **variables):
    return run_program(*words, env=environment(**variables), check=False)


def launches(pool, name, launcher, *texts):
    return ["sh", "-c", "\n".join(shlex.join(map(str, [*launcher, "-n", 2, *command(pool, name, text)]))
                                  for text in texts)]


def steps(pool, name):
    return [each.steps() for each in tidepool.results(pool.store).runs(name)]
