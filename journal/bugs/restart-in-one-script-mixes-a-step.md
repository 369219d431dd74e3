# Restart in one script mixes a step

**Found by** a tester of open leads.

**How it shows.** A script that restarts its solver under one `tidepool run` publishes a step with blocks of both attempts. A `tidepool run` for each attempt avoids it.

**Cause.** All processes of the command get one run.

**No fix kept what `tidepool run` then promised,** which was that any of its processes may send any block, in any order. Take two scripts, each of which runs one command and then another:

| | First process | Second process |
|---|---|---|
| Correct | Sends block 0, and exits with 0 | Sends block 1 |
| Restart | Is rank 0 of an attempt whose rank 1 never opens the run. Sends block 0, and exits with 0 | Is rank 1 of the next attempt, and ahead of its rank 0. Sends block 1 |

The pool and the command see the same calls, processes and statuses. The step must be published in the first, before the second's conflict arrives. These were weighed for the cases that do differ:

| Rule | Why not |
|---|---|
| Hold a step after a conflict | It comes too late half the time, and lets one wrong resend keep saved blocks from being published |
| A new run, or a refusal, once a writer has died with a step open | A writer that ends by `_exit`, or a task that is tried again, looks the same. On another machine a dead writer looks like a slow one |
| A step belongs to one launch | Two `srun`s of one script may share a step |
| Publish only when the job has ended | Nothing could be read while it runs |

A trial confirmed the order. With the second attempt's rank 1 first, the mixed step's manifest was there before its rank 0 had started, and until then the job had been the correct script, call for call.

## The fix

That promise is now `--share`'s alone. By default [each launch has its own run](../computed-runs.md), each rank one program, and a plain process that begins after another writer has ended is refused.
`test_a_script_that_restarts_its_solver_mixes_no_step` and `test_two_launches_of_one_job_share_no_step` pass.

A tester mixed a step with `bash -c 'first; second'`. Bash becomes its last command, whose process had therefore begun before the first. Each writer now also notes which programs its ancestors run,
and a program began no earlier than its process was last seen running another (`test_a_shell_that_becomes_the_second_attempt_mixes_no_step`).

A rank's own script could still restart a solver that had failed before it opened the run. That was taken to have no fix, but a solver that is linked with the library runs its code before `main`.
A scripted rank's program now leaves an empty file as it loads the library, and removes it when it exits with 0. The number of dead programs' files is part of the key. So attempts of different number get different runs, and the check fails the job.
A refusal after any failure was rejected: a look for a checkpoint may fail in every rank. The price is a job in which only some ranks retry their start, which now fails loudly unless it has `--share` (`test_scripts_of_ranks_that_restart_their_solver_mix_no_step`).

At first a program that had opened a run did not count. A tester then mixed a step with three attempts: if only rank 0's first had opened the run, rank 0's third had the count of rank 1's second.
Now a rank with any failure before an opening counts all its failures. Ranks with none keep the first run, which refuses their second programs (`test_a_rank_s_third_attempt_completes_no_step_of_its_peer_s_second`).

## What has no fix

Two simulations can still have one key. The second's rank 1 then completes a step of the first's rank 0, if the first's rank 1 never opened the run and the second's rank 0 has not yet.
In each row a correct job gives the library, `tidepool run` and the pool the same calls, variables and processes up to the moment at which the step must be published. To wait for more is to wait for a peer.

| The two simulations are | The correct job |
|---|---|
| In one program, which restarts in place | The program connects once for each output |
| Started in turn by each rank's script, under `tidepool run`, if rank 1's first never loaded the library, or exited with 0 and had opened nothing | Rank 1's script runs a tool, and then the solver |
| Plain processes of one `tidepool run` that live at the same time, or on other machines, whose clocks and processes cannot be compared | They are the ranks of one simulation |
| Launches of MPICH on several machines, in one job, that get the same port | They are two machines of one launch |

Without `tidepool run`, the second row is refused and the third has a run for each process. With it, a second program of any rank is refused, and from then on every program that a script starts. A `tidepool run` or a name for each simulation avoids all four.

The fourth row was first thought to need a range of one port. A tester showed that MPICH takes the first free port of any range, and mixed a step in a Slurm job with no `tidepool run`.
Such a launch is now refused there (`test_without_tidepool_run_a_range_of_ports_is_refused_on_several_machines`). With no range the kernel picks the port, which can recur by chance.

| Tried against the rows | Why it fails |
|---|---|
| Count a rank's connections | A rank with no cells in some output does not connect for it, and a slow rank's first connection looks like a restarted one's |
| Count the children that a rank's script has waited for, by their page faults in `/proc` | `hostname` in rank 0's script counts too |
| Let the pool time processes on other machines, and refuse one that began after a writer had ended | A launcher may start one machine's rank after another's quick rank has ended. Ranks never wait for each other |
| Have `tidepool run` keep the first launch's port taken | It cannot bind while that launch listens, and afterwards it races with the next |
| Refuse MPICH with a range of ports under `tidepool run` too | That refuses every single launch at such a site, and `--share`, their only remedy, has no seats and so mixes more |
| Put the solver's command line in the key | A restart may have the same one, and the ranks of one launch different ones |
| Ask MPICH for its launch's name, which does differ in the fourth row | Only MPI's own socket gives it, and [a question at the wrong moment ends the job](launches-from-hosts-of-one-name-mix.md) |

A refusal of any row would refuse its correct job, which follows the manual, while the manual rules out each of the four mistakes. What can be told apart is refused or kept apart by default.
A mixed step also needs the first attempt's rank to be absent from the start. If the second attempt's other ranks then come, they are refused, and the job fails.

A second reader added the last two of these trials, and refuted no row. `test_a_solver_that_fails_before_it_loads_the_library_mixes_no_step_with_its_restart` is expected to fail.
