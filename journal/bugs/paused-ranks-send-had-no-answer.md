# A paused rank's send had no answer for 60 s

**Seen** once, in `test_a_rank_pauses_at_each_point_of_a_send`, and in none of 532 repeats. No cause is proved.

**What was read.** Every wait in `Session::send` has the attempt's deadline, on a timer of the rank's own loop. The loop reads the clock before it polls, wakes for a post from another thread, and polls again after EINTR,
which a stop and continue causes. Starting an uplink, looking up a name and reading the pool file run on other threads. A loop that ends answers all its calls. None of these can leave a running rank waiting.

**The likeliest cause is the test as it was then.** Its shim counts a call, and then raises SIGSTOP. The test waited for the count, slept 1.3 s, and sent SIGCONT. If the machine held that thread up between the two, the rank
stopped after its SIGCONT, for good, in the midst of a send. That is what was seen. The test has since waited until the rank is stopped, and a failed drill prints the states of the rank's threads.

**Tried.** 12 more runs, six at a time beside sweeps of the simulation and over a thousand starved ranks. All passed.
A second reading, of `Session`, `Effort` and `Line`, found no wait without a deadline either.

**Test.** `test_a_paused_rank_has_its_answer_within_two_seconds_of_waking` stops a rank 44 times at random moments of its sends, for up to 2.2 s, with each kind of uplink.
