# A connection took a new run for a removed one

**Found by** an independent test of the send path. A connection wrote a run, the run was closed and its folder removed, and the same connection opened that name again.

**Symptom.** The first steps were IN_DOUBT without end. In an outage, the old values were answered SAVED although the new run had nothing.

**Cause.** A connection keeps what it has heard of a run under its name.

**Fix.** The answer to OPEN has the run's sequence number. If that has changed, `open` raises `Conflict` and asks for a new connection, as it already did for another declaration.
Starting a new history instead would leave the old run's handle, its unsaved puts and its last step pointing at the new run.

**Test.** `test_a_connection_does_not_take_a_new_run_for_the_removed_one_that_it_knows`, which fails without the fix.

**Cost.** Such a program must connect anew. A run whose entry in etcd is from an earlier release has no number, and is not told apart.

Another independent test found that the process's record of the steps that it has sent was kept under the name too, so on a new connection `finish` refused a step before the removed run's last.
That record now starts anew when the sequence number changes. `test_a_new_connection_may_finish_a_removed_run_s_namesake_with_an_earlier_step` fails without that.

**Since then.** The old handle could still send to the new run. [A uid for each run](../run-uid.md) ended that, and replaced both fixes.
