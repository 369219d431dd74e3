# A signal to the process group reached a job twice

`tidepool run` passed on every signal that a process had sent, also one that its job had got as a member of the same group. A solver that takes a second SIGTERM as an order to abort would lose its checkpoint.

A signal does not say how it was addressed. Giving the job a group of its own would take the terminal from it, and SIGKILL or SIGSTOP to the group would miss it.
So an idle `cat` stands in the group with all signals blocked, and a signal that is pending there is not passed on, unless the job has left the group. It is no fork of `tidepool`, which a kill by name would reach too.

A sender that signals `tidepool run` first and the others afterwards, as Slurm, systemd and `timeout` do, still reached the job twice. The command now gives the `cat` half a second to get the signal.
It holds its own in their order meanwhile. At first it left them pending, which a tester found to merge and reorder them.

A tester of launches found that `scancel --signal` still reached a job twice if it had a group of its own, since the `cat` could not tell a signal for the group from one for each process. A second `cat` stands in its own group, and speaks for such a job. The tester of that fix found that it swallowed a signal for the session if the job had left that too, so a third has its own session (`test_a_signal_to_each_process_of_the_session_reaches_the_job_once`).

The same tester found two signals that were lost. One for only the command's children stayed pending in the `cat`, and cancelled the next, however much later. It is now forgotten after half a second.
And Ctrl-C was ignored while `system` asked `ompi_info`, which `popen` does now. The tests are `test_a_signal_that_has_left_the_command_out_does_not_cancel_a_later_one` and `test_an_interrupt_before_the_job_starts_ends_the_command`.

`pkill -f solver` picked both the job and `tidepool run -- solver`. The command now blanks the job's words in its own arguments.

**Cost.** A signal that the job has not had reaches it half a second late. `ps` shows the job's words only on the job's own line.

**Limit.** A sender that names both `tidepool run` and its job, and not the rest of the group, reaches the job twice. Linux shows a signal that another process has taken only to a tracer.

**Tests.** `test_a_signal_to_the_process_group_reaches_the_job_once`, `test_a_signal_that_is_sent_to_the_command_first_reaches_the_job_once`, `test_a_signal_to_each_process_reaches_a_job_outside_the_group_once` and `test_a_search_for_the_job_s_words_does_not_find_the_command_too`.

**Trials for that limit.** The command must pass on a signal that only it has had, and not one that the job has had too, and its own signal is the same in both cases. So it needs a sign from the job.
5 ms after a job had handled one, its `/proc/PID/status` differed only in the count of context switches, which any wait raises. Tracing the job does show each signal. But a second tracer was then refused, so no debugger could attach,
and the job stood still at each signal until its tracer acted. `test_a_signal_to_only_the_command_and_the_job_reaches_the_job_once` is expected to fail.

**A held-up command** could pass on a signal that all had had, if it lost half a second between its look and its clock. It now reads the clock first. That was found by reading, and no test can place the pause.
The tests that signal each process repeat a trial in which they themselves took over half a second, whatever the job heard.

**`--exec`** leaves no process between the sender and the job, so each signal arrives once (`test_with_exec_the_job_is_the_only_process_and_gets_each_signal_once`). Only a parent can change a job's status, so the check is then a second command, `tidepool check`.
It is not the default: a user who forgot that command would lose status 120 in every job, while the doubled signal takes a sender that picks exactly two of five processes. For the default form the limit stands, by the trials above.

**Tried against the limit,** by a second reader, on paper. The signal's information names its sender and not its other targets. A job that keeps the command's id, with a forked watcher, is `--exec`, and the watcher cannot set the status. Dropping every signal would lose those for only the command.
