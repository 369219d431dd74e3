# A signal to the process group reached a job twice

`tidepool run` passed on every signal that a process had sent, also one that its job had got as a member of the same group. A solver that takes a second SIGTERM as an order to abort would lose its checkpoint.

A signal does not say how it was addressed. Giving the job a group of its own would take the terminal from it, and SIGKILL or SIGSTOP to the group would miss it.
So an idle `cat` stands in the group with all signals blocked, and a signal that is pending there is not passed on, unless the job has left the group. It is no fork of `tidepool`, which a kill by name would reach too.

A sender that signals `tidepool run` first and the others afterwards, as Slurm, systemd and `timeout` do, still reached the job twice. The command now gives the `cat` half a second to get the signal.
It holds its own in their order meanwhile. At first it left them pending, which a tester found to merge and reorder them.

**Cost.** A signal for `tidepool run` alone reaches the job half a second late.

**Limit.** A sender that picks out both `tidepool run` and its job, and not the rest of the group, reaches the job twice. Linux shows a signal that another process has taken only to a tracer.

**Tests.** `test_a_signal_to_the_process_group_reaches_the_job_once` and `test_so_does_one_that_is_sent_to_the_command_first`.
