# While the store is down, `close` also ends an archived run of the name

**Found by** a tester of the fixes.

**How it shows.** A job saves one block in `jet/r`, and the folder is moved out of the store. A second job does the same under that name, and the first folder is put back.
The store is away for 8 s while `tidepool close POOL jet --run r` runs, which says Closed once. When the second folder is later returned in place of the first, its job gets `Closed`,
so its step can never be completed.

**Cause,** from reading the code. While `identify_run` fails, `OperatorDesk::close` closes the pool's newest run of the name. The command's retry then closes the right one too.
It is what is left of [an earlier bug](close-ended-a-namesake.md).

**Fix.** `close` waits until the store has named the run, and then asks the command whether it still waits. At first that stopped `close` in a pool that had started on a store which takes no write, as its test showed. So a helper may read the name before it has proved its store.

**Test.** `test_close_spares_an_archived_namesake_while_the_store_is_down` in `tests/cli/test_swapped_runs.py`.

**Cost.** A run that is closed during an outage takes blocks until the store is back.
