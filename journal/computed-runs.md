# A launch's run is computed, never negotiated

## The problem

A launch's ranks may not talk, and must agree on a run that no other launch has. Where a launcher's id could recur, the pool [told launches apart](two-launches-had-one-name.md) by signs of life, stopwatches and files in the store.
That took about 900 lines, and had five open bugs: two that mixed steps, and three that refused or aborted a correct job. `tidepool run`, the remedy for all of them, replaced the launch's id with one name.
So two Open MPI launches under it published `[1, 2]` in one step and ended with 0, and without it they did not.

## What launchers give

| Launcher | Id | Never recurs? |
|---|---|---|
| Open MPI 4.1 | A random key of 128 bits | Yes |
| Open MPI 5.0 | Host and process id | No: two process namespaces got the same |
| MPICH | The proxy's control address | No |
| Slurm from 23.02 | Cluster, job, step and the job's start | Yes |
| Slurm 22.05 | No start | No |
| Flux | The path of job ids | Only within one instance |
| PALS | `PALS_APID` | Not known. Slurm's plug-in sets it to `JOB.STEP` |

Open MPI 4, MPICH 4.0 and Slurm 22.05 run in the tests. Later Slurm is imitated there by setting `SLURM_JOB_START_TIME`. Flux and PALS have only stand-ins that set their documented variables.

## The choice

The key is a hash of a *token* that never recurs and of the launcher's id, which then need only differ within a job. The token is that of `tidepool run`, Open MPI 4's key, the launcher's process if it has started all the ranks, or Slurm's job and start.
With no token, `open` refuses. Ranks that computed different keys would split a run, which loses nothing and is found by the check. They could not mix one.

| Option | Why not |
|---|---|
| More rules in the pool | Machine 0 of one launch and machine 1 of the next say exactly what one launch says |
| The name of Hydra's PMI store | It can recur, and asking for it under MPICH 4.0.2 killed another rank of a program without MPI |
| A broadcast at `open` | Ranks may not talk. A program can already broadcast a name of its own |
| Slurm's start in a heterogeneous job | Each part is a job with its own start, so the parts might split the run |

## Under `tidepool run`

| Case | Options | Chosen |
|---|---|---|
| Two launches | One run with a roster that refuses the second, or a run each | A run each. It needs no word from the pool, and a submitted job needs no forwarded variables |
| A launch for each output | It now splits its simulation, and each run is complete | Status 120, unless every launch has called `finish`. Nothing else tells it from two simulations |
| Plain processes | A run each, or one for all | One for all, since they and the ranks of unknown launchers have no other way to share. A run each would have broken them all |
| Plain processes in turn | Refuse any that opens after another has ended, or that *began* after that | The second. The first refuses a slow peer of a quick one |
| Where they note their lives | The folder of notes, or a file in memory | A `memfd` of the job's first process, since `--exec` leaves nobody to delete a folder |
| A rank's second program | Then refuse every newcomer, or only those of scripts and workers | Only those. A direct rank counts the programs that its process has run, so a slow rank of the first simulation is known as such |

A bare `TIDEPOOL_RUN` under Open MPI used to be checked by the pool. Now the ranks beside `mpirun` refuse it unless they see that it is passed on. That also refuses a launch whose daemons `srun` starts, which would have had the variable.

**Cost.** Launches on several machines with no token need `tidepool run`. `open` makes one or two calls fewer. [What is left](bugs/restart-in-one-script-mixes-a-step.md#what-has-no-fix) is two simulations with one key.

**Test.** `tests/writer/test_pairs_of_launches.py` starts random pairs of real launches. `TIDEPOOL_PAIRS` sets how many.
