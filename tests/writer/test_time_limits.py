"""A writer that is too far ahead waits, names the block that is missing, and can be given a time limit."""

import subprocess

import pytest

from support.build import BUILD, run_program
from writer.ranks import command, environment, run, under_srun

FAR = 100_000  # The first step that a run of small steps refuses while its step 0 is open.
MISSING = "is missing 1 of its 2 blocks, the first being block 1 of field 'u'"


@pytest.mark.parametrize("call", [f"put([{FAR + 1}])", "sim.flush()", f"sim.finish({FAR})", "pool.close()"])
def test_each_call_ends_at_the_limit_and_names_the_block(shared_pool, call):
    rank = run(shared_pool, call, f"""
pool = tidepool.connect(sys.argv[1], wait_timeout=4, buffer_bytes=1)
sim = pool.open(sys.argv[2], fields={{"u": tidepool.Field((8,), "float32", 2, lossless=True)}})
put([0]); sim.flush(timeout=60); put([{FAR}])
try:
    {call}
except tidepool.Timeout as error:
    print(error, flush=True)
os._exit(0)""", **under_srun(1, 2))
    assert MISSING in rank.stdout, rank.stdout + rank.stderr


@pytest.mark.parametrize("language, program", [("c", "careless_rank"), ("cpp", "careless_rank"),
                                               ("fortran", "careless_fortran_rank")])
def test_calls_of_compiled_programs_end_at_the_limit_and_name_the_block(shared_pool, language, program):
    rank = run_program(BUILD / "bin" / program, shared_pool.file, language, FAR, 4, language, 4,
                       env=environment(TIDEPOOL_RUN="r"), check=False)
    assert rank.returncode != 0 and f"step 0 of {language}/r has no blocks" in rank.stderr, rank.stderr


def test_without_a_limit_it_names_the_block_and_goes_on_once_that_has_come(shared_pool):
    text = f"start(2, run='r'); put([0, {FAR}]); sim.flush(); os._exit(0)"
    with subprocess.Popen(command(shared_pool, "patient", text), env=environment(RANK=0),
                          stderr=subprocess.PIPE, text=True) as rank:
        try:
            assert MISSING in rank.stderr.readline()
            assert run(shared_pool, "patient", "start(2, run='r'); put([0], 1)").returncode == 0
            assert rank.wait(timeout=60) == 0
        finally:
            rank.kill()
