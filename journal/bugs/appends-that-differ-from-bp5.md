# Three ADIOS2 appends silently differ from BP5

**Found by** a tester of the fixes. Release 0.3.0 does the same.

**How it shows.** In the first two cases, a program writes steps 0 and 1, another appends 2 and 3 under another `Run`, and the first appends 4. Every program exits with 0.

1. With the runs named `case` and `case.1`, a reader gets 0 1 4.
2. If the first program has `Finish=false`, a reader gets 0 1 2 3.
3. One program with `Finish=false` writes 0 1 9, and appends 2 with `AppendAfterSteps=2`. The 9, which was to be dropped, stays.

**Cause.** [The earlier fix](append-replaced-kept-steps.md) has two holes. `has_foreign_successor` takes any `case.DIGITS` for the program's own run.
With `Finish=false`, `Output`'s constructor skips `open_run`, so 4 becomes a superseded step 2, and `AppendAfterSteps` is ignored.

**Not fixed.** It has no test yet.
