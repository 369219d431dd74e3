# The dashboard missed a run's end

**Found** by an independent test of the operator's tools. A run that was closed and left the pool between two looks was shown as `idle`. And when an archived run's name was used again, `run_blocks_total` skipped as many steps as the old run had.

**Cause.** Only the pool's list of runs said that one was closed, and nothing told two runs of one name apart.

**Fix.** A run's status says whether it is closed, and has its sequence number. With a new number, the totals start again from step 0, and a count that was under way for the old run is dropped. Runs that have left the pool have their status read again every 2 s, as closed ones had.

**Test.** `test_a_run_that_is_closed_between_two_looks_is_shown_as_closed` and `test_the_namesake_of_an_archived_run_has_its_own_totals` fail without the fix.

**Cost.** Up to four such reads for each look, for the ten minutes that a run stays on the page. An idle run with unpublished blocks is read less often, so its close can take a minute to show.

## A resumed run's history was counted as new

**Found** by an independent test of the operator's tools. A run had 50 steps when the dashboard started. It came back for one more, and `run_blocks_total` counted all 51.

**Cause.** Any run that appeared after the first look was taken for a new one.

**Fix.** The totals begin at step 0 only if the run was declared after the dashboard's start and in the last five minutes, as its sequence number tells. Otherwise they begin with its first status, so clocks that differ cost only steps from before the counter appeared.

**Test.** `test_the_totals_of_a_resumed_run_leave_out_its_history` fails without the fix.
