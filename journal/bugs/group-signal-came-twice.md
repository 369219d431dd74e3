# A signal to the process group reached a job twice

`tidepool run` passed on every signal that a process had sent, also one that its job had got as a member of the same group. A solver that takes a second SIGTERM as an order to abort would lose its checkpoint.

A signal does not say how it was addressed. Giving the job a group of its own would take the terminal from it, and SIGKILL or SIGSTOP to the group would miss it.
So an idle `cat` stands in the group with all signals blocked, and a signal that is pending there is not passed on, unless the job has left the group. It is no fork of `tidepool`, which a kill by name would reach too.

**Limit.** A sender that signals each process by itself, and `tidepool run` first, may still reach the job twice.

**Test.** `test_a_signal_to_the_process_group_reaches_the_job_once`.
