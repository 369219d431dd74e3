# Seats, and failing only on facts

## The problems

Two kinds of fault kept coming back, and each fix had added a rule.

**Two programs in one step.** A rank's script could start several programs, and all got the launch's default run. The roster tried to tell a program for each output from a second
simulation, by how far its *forerunners* had come, whether they had closed, and a *farewell* file for a close that the pool had missed. Two mixes were
[shown to have no fix](two-launches-had-one-name.md#a-simulation-that-dies-before-open) under that rule.

**Errors from guesses.** To fail a job with a missing block, a rank judged the shape of its own steps (a *steady series* with one hole), whether its other threads slept in `/proc`, and whether
its peers would connect again. A correct job whose ranks each wrote through `multiprocessing.Pool(2)` was told that its steps could never be published, and exited with 1. All were then published.
Eight known issues listed jobs that were told wrongly, or not told.

## Who may open a default run

| Option | Outcome |
|---|---|
| Keep ordering a rank's programs | The pool gets the same calls from a correct script and from one whose first simulation died before `open`. No rule on those calls can be right |
| A seat for one connection | The simplest. It refuses every program that connects for each output or uses workers, though neither can mix two programs |
| A seat for the one process that the launcher started | Refuses forked workers, which run the same program |
| A seat for the *program* that the launcher started: that process and its workers | Chosen |

Directness is what ends the mixing: no program of a script gets in, so it does not matter which of them died. The seat catches what is left, which is a process that `exec`s a second simulation,
and two launches that were taken for one. Its holder is a hash of the boot, the process, its start and the address of its stack, which `exec` changes.

A fork was recognised by having its parent's arguments, which a supervisor that restarts itself has too. It is now the kernel's flag for a process that has not called `exec`.
Workers of `multiprocessing` that are spawned are still known by their command line. Refusing them would break a correct program on Python 3.14, where forking is no longer the default.

The roster is merged without order, so it cannot say who came first. It keeps every program that has asked, and a program that finds another is refused. Two that race may both be. A holder remembers that it has won.

**Cost.** `srun ./script.sh`, `srun timeout ...` and containers with their own process ids now need `tidepool run` or a name.

## When a gap is an error

The plan was "once every seat has closed or finished". But `close` is no fact: rank 0 closes after step 0 and will come back, rank 1 has sent steps 0 and 1 and closed, and step 1 has a gap.
It becomes one only if a second `open` is refused, which breaks those programs for no gain. So a seat is given up by `finish` or by the process's exit. The check at exit existed already. The job fails either way, but with
status 120 where `close` used to raise. A rank with a living child does not give its seat up, since a worker may outlive it.

One exception is kept on purpose. A plain process has the run's only seat, and its main thread's `close` gives it up. In a notebook the exit comes too late to be of use. It raises only if a step is incomplete at that moment.

No rank can judge a named run, a rank that never opens or is killed, or a launch of unknown size. The launcher's end is the fact that they lack, so `tidepool run` waits for that, and then asks as a rank would.

| How it finds the job's runs | Outcome |
|---|---|
| Ask the pool for the new name | Needs `--pool`, and misses runs that the program names. Kept for jobs with no local rank |
| Ranks leave a note in a temporary folder | Needs no option, since a batch script's machine nearly always has a rank. Chosen |
| The folder in the working directory | Reaches other machines, but is 2,000 creates on a shared file system, and litter after a kill |

Open MPI forwards only variables that begin with `OMPI_`, so the name travels in one of those too. `mca_base_env_list` would do, but cannot be combined with a user's `-x`.

A writer at the limit on open steps can know nothing either: another thread may be about to send the block. It now waits, and every rank that may be too far ahead asks at once which block is missing, so its timeout can say.
Before, ranks beyond the 16 that keep watch asked only after up to 10 minutes.

**Cost.** A job that skips a step in a named run, without `tidepool run`, gets a line where it got an error. One that is 100,000 steps or 524,288 blocks past a gap waits until its time limit, where it failed after 10 s.

Trials as a user found four faults in the first `tidepool run`.

| Seen | Now |
|---|---|
| Started outside a batch job, it gave its name to every job below it. Two tasks of `sbatch --array`, or a job and its continuation, published a mixed step | A submitted job ignores the name. Slurm marks one with `ENVIRONMENT=BATCH`. A name for each job id was not chosen: it would part the `srun`s of one script on a login node |
| With `--pool`, a job whose run it could not find ended with 0 in silence, and the ranks kept quiet for its sake | It says that nothing was checked, and a rank whose run it cannot find names the gap itself |
| It failed a job for the block of another job that had their named run open | The block is only named. Under the fresh name it is still an error, since a writer that seems present there has been killed |
| A disputed label went unreported if the ranks ended by `_exit` | It names the label |

## A disputed label

It was in the members' memory. It is now an entry of the roster, so every handover and snapshot carries it with no code of its own. A quorum syncs it before the manifest is created; after that, an assembler that died
in between would lose it. The first version lost it all the same: `std::exchange(remark, std::max(remark, other))` assigns a moved-from string to itself when a remark comes twice.

## What was removed

Thread states and start routines from `/proc`, each block's series of steps, forerunners, farewell files, the awaited step, and the dead and revived of an idle run. Old snapshots still hold those fields, and are read past them.
The tests of a script's next program went with the feature. Their cases are now refused (`test_a_seat_is_not_free_once_its_program_has_ended_well`), or run under `tidepool run` (`tests/writer/test_run_command.py`).

## What is left

- One program that runs two simulations of one name, or restarts one in a worker, makes the calls of one that connects for each output. It must name its runs. So must a script under one `tidepool run`.
- A disputed label is not kept for a step that is published from a parked ledger, nor once the run is closed. Only the latest is kept.
