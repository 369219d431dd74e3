# Two launches of `srun` had one run

**Found by** an independent test of the software around the pool, for requeued jobs. The manual gave two clusters on one pool as a limit.

**Symptom.** A job that inherited `SLURM_RESTART_COUNT=1` and was then requeued had the run `2.0.1` twice, and a step was published with a block of each launch. Jobs with one number on two
clusters did the same.

**Cause.** The run was named from variables that were taken never to recur.

**Fix.** The name is now only a wish. A launch is known by a mark, which for `srun` adds the cluster's name and `srun`'s port, and the pool gives each launch the first name that no other has,
with `-2`, `-3` and so on. A port can recur too, so a job with a count of restarts is also told apart machine by machine, as MPICH's launches are. Adding a hash to every name would have needed
no call, but scripts compute `JOB.STEP.0`.

A wrong guess was that all tasks of a step share a port. The parts of a heterogeneous step each have their own, so their mark has none, and they too are told apart by machine. `srun`'s host is left out,
since each node is given the address that it saw.

**Tests.** `test_a_requeued_job_that_inherited_its_count_of_restarts` and `test_two_clusters_that_give_out_one_job_number` in `tests/writer/test_slurm_runs.py`. Both fail on 598ee29.

An independent test of the clients found that a heterogeneous step in an ordinary job was still split, and published nothing. Its variables are exactly those of a plain step. Only the title of `slurmstepd` shows the part, as in `[77.3+1]`.
A rank on several nodes that cannot see the title keeps its port, and is refused if the run's name is taken, since another part may have taken it. So is a part whose name is taken.
`test_the_parts_of_a_heterogeneous_step_share_a_run_or_ask_for_a_name` fails without the fix. A heterogeneous job was run by hand only, since Slurm takes half a minute to start one.

**Cost.** A default run under `srun`, or under Open MPI 4 or Intel MPI on several machines, costs each rank one more call at `open`, and the store two small files. At first that call also
[needed the store](bugs/late-ranks-needed-the-store.md).
FIND_RUN has changed, and `.launches` has two new kinds of file.

## Simulations in turn

A rank's script that ran two simulations of one name gave both one run, and a step could get blocks of each. Ranks that start a program for each output make the same calls at `open`, and differ in that they never go back.
The run's roster now keeps how far each program of a rank has come, through a crash of the members and an idle run. The next may send only later steps, and none at all if the one before is not known to have sent any.
That one may have been a simulation that failed at once, or the first, refused, program of a second simulation.

The first version refused every second program, which broke scripts that had worked. The second left out MPICH's `-pmi-port`, which gives the rank in another variable, and no size.

**Cost.** Programs of one rank that share a step, run at once, or send nothing need a named run. `open` of a launch's default run fails if the ledger does not answer within `open_timeout`.

## Spawned groups

An independent test of the clients found a step with blocks of two simulations that MPICH 5 had spawned side by side. It starts them from one proxy, and gives them the same variables. Only the PMI socket knows the group, and a word on it would disturb MPI.
So `open` asks a rank with `PMI_SPAWNED` for a name, even if its group is the only one. `test_a_group_that_mpich_has_spawned_must_name_its_run` fails without that.

## Clocks

A machine finds a run that another began, whose ranks have gone. They may be this launch's quick ranks, or all that opened of an earlier launch. That was decided by comparing two helpers' times of day, so a clock that
went back joined two launches. Now the first machine fetches a stamp from one helper's monotonic clock, and hands it back, which shows that it was alive afterwards. The same helper later says how long ago that was.
Every other helper asks it at once, and the four oldest answer in its place if it has gone. An independent test found that without that, one helper's restart failed a correct launch.
The next test found that a restart of all did so too, which 598ee29 had survived. So a helper that joins now asks the four oldest for all that they know, and a stamp names its machine's boot, so that any helper there can date it.
If the whole pool stops, and comes back only on other machines or after their restart, no clock has lasted but the time of day. The machine then waits for a new sign of life, or is refused.

A rank under `timeout` can outlive its `mpiexec`. An independent test found that its signs of life then drew the next launch into its run. They now end with the launcher's process on that machine.

Doing without elapsed time altogether is not possible for a short launch: when the second machine first speaks, the pool has heard the same in both cases. Each such launch would have to be refused.
After 10 minutes of silence a machine still begins a new launch, by the time of day if the stamp's helper has gone. A clock that is wrong by that much can then split a launch, but never join two.

**Cost.** Two more calls for a launch that may look like another, and one from each helper. Four calls as a helper starts.

**Tests.** `test_simulations_of_one_name_that_one_launch_runs_in_turn_are_kept_apart` and the tests of clocks that go back and of restarts, in `tests/writer/test_default_runs.py`. They fail without the fixes.

## A simulation that dies before `open`

This has no fix that keeps default runs for scripts. Take a launch of two ranks, in which rank 0 has opened the run and sent its block of step 0.

| | Rank 1's script runs | Its block of step 0 |
|---|---|---|
| Correct | Some command, such as `mkdir`, and then the simulation | Must be taken |
| Wrong | The simulation, which dies before it loads the library, and then a second one | Must be refused |

The pool gets the same calls in both, and rank 0 sees nothing of either. Linux keeps no record of an ended process but the sums of its parent's counters. Those were tried: the script's count of its children's page faults was 0 with no earlier command,
59 after `x=$(pwd)`, 116 after `mkdir`, and 651 after a program that died. So they show that something ran, and not what. The only safe rule refuses every rank whose script has run any command, which ends the default run for most wrappers of `srun` and `mpirun`.
Arguments do not tell the two apart either: ranks of one simulation may have different ones, and two simulations the same.

A file left by each process that loads the library would catch those that die after that. It was not built. It leaves the case above, litters the machines of every killed job, and refuses a simulation after any failed reader.
`tests/writer/test_known_limits.py` has the expected failure.

## What else is left

- If ranks deal out steps differently each time, a second simulation's rank may happen to send only later steps than the first's did.
- One program that runs two simulations of one name makes the calls of one that connects for each output.
- A helper whose monotonic clock stands still, as in a frozen virtual machine, makes a launch seem younger. No clock of that machine need show the pause. Only stamps from two machines would, and that has not been built.
- A cluster whose job numbers start again can give a step the port of its namesake. For the default range of ports that is one chance in about 28,000.
  The mark now has `SLURM_JOB_START_TIME` too, which ends that where Slurm sets it. Only `Launcher.JobsOfOneNumberAndPortDifferInTheirStart` shows it.
  Where Slurm does not, `test_two_launches_with_one_job_number_and_port_share_no_step` shows the bug, and is expected to fail.
