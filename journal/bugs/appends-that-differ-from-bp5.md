# Three ADIOS2 appends silently differ from BP5

**Found by** a tester of the fixes. Release 0.3.0 does the same.

**How it shows.** In the first two cases, a program writes steps 0 and 1, another appends 2 and 3 under another `Run`, and the first appends 4. Every program exits with 0.

1. With the runs named `case` and `case.1`, a reader gets 0 1 4.
2. If the first program has `Finish=false`, a reader gets 0 1 2 3.
3. One program with `Finish=false` writes 0 1 9, and appends 2 with `AppendAfterSteps=2`. The 9, which was to be dropped, stays.

**Cause.** [The earlier fix](append-replaced-kept-steps.md) has two holes. `has_foreign_successor` takes any `case.DIGITS` for the program's own run.
With `Finish=false`, `Output`'s constructor skips `open_run`, so 4 becomes a superseded step 2, and `AppendAfterSteps` is ignored.

**Fix.** No name is judged. [An append closes the run before it](../adios2-openings.md), and with `Finish=false` each `Open` asks its run's ledger whether that has happened.
A first fix asked the store instead, and so missed another program's append while the store was down.

**Tests.** `test_appending_keeps_another_program_s_steps`, `test_a_run_that_is_left_open_drops_the_steps_that_it_is_told_to` and `test_an_append_waits_for_the_store_if_another_program_has_appended`.

## A file that is written anew in an outage

A program that writes the file anew closes nothing, so only the store knew of it. If the store did not answer in 2 s, the open run went on, and its steps were superseded.

**Fix.** Rank 0 of the new run leaves a note in the ledger of each open run before it. The note is a visit in the roster, which members sync and handovers carry, and which stops no writer. An append that finds it waits for the store.
An idle run loses its roster, and takes no note. So each appender leaves a note of its own before it asks the store, and goes on in an outage only while that is still there.

| Rejected | Why |
|---|---|
| Always wait for the store | A code that appends each step would stop in an outage, while sends go on. |
| Ask etcd for a later run | A finished run leaves it at once. |

Each `Open` for writing now costs its rank 0 a listing of the simulation's runs, as an append does.

**Tests.** `test_an_append_waits_for_the_store_if_another_program_has_rewritten_the_file` and the one after it.

## A rewrite that leaves no note

A run of another pool, or one that is not ADIOS2's, leaves no note. An append in an outage went into the superseded run, and the job exited with 0.

**No append can get that right.** A writer of another pool touches only the store. While that is down, the job and its pool see the same whether or not there has been one. So the append either always waits, or sometimes goes into a superseded run, whose steps cannot be given other numbers afterwards.

**Fix.** It goes on, and rank 0 asks the store in the background until it answers. If the simulation has a newer run then, rank 0 says which run has the steps, and exits with 120. Its exit waits for the answer, unless the job fails anyway.
The question is repeated at least every 10 s. So a run that begins just after the outage fails the job too, though it may have come after the append.

| Rejected | Why |
|---|---|
| Fail the next `Open` or `Close` | There may be none, and an error in one rank would hang the others. |
| Let the helper that declares a run leave the note | It does nothing for another pool. |
| Drop the notes, now that there is this check | Where there is a note, the append lands in the right place and the job succeeds. |

**Tests.** `test_a_job_fails_if_it_has_appended_in_an_outage_to_a_superseded_run` and the one after it.
