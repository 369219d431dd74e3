# The parts of an unended step fill the quota

**Found by** the tester of users and quotas.

**How it shows.** One writer ends step 0, and reaches the quota within step 1. The other's step 0 is then refused for good, although nothing
has been published that could be deleted.

**Cause.** By reading: only steps below the newest that has a vote pass the quota (`helper/stage/overtaken_steps.cpp`). Only an ending gets
a vote, while all parts count.

**Fix.** The accountant now says which steps pass, from the same bytes that it counts: all before a run's newest step that has any, held or stored. The ledger is no longer asked. See [the rule for a next step](../next-step-gets-in.md).

**Test.** `test_a_slow_writer_gets_in_when_a_fast_ones_unended_step_has_filled_the_quota` and `test_unfinished_steps_of_several_runs_do_not_fill_a_quota_for_good` in `tests/usage/test_quota_edges.py`.
