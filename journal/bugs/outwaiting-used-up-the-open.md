# The wait for a dead launch used up the time to open

**Found by** reading why a test with a short `open_timeout` could fail on a busy machine.

**How it showed.** An MPICH machine waits until an earlier launch with its address has been silent for 10 s. If that wait ended just before `open_timeout`, `open` failed with "its ledger does not answer", though the pool was well. A shorter timeout passed.

**Cause.** `open` began its time anew only if the wait had overrun it.

**Fix.** It does so whenever it has had to outwait a launch.

**Test.** `test_the_wait_for_a_dead_launch_leaves_open_its_time`.

**Cost.** If the pool goes down just then, `open` fails later by the length of that wait.
