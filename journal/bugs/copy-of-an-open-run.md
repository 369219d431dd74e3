# A copy of an open run's folder cannot be closed

**Found** by an independent test of the operator's tools. `close` of the copy fails after 60 s, and three helpers can then no longer drain. This is not fixed.

**Cause.** The copy has the original's record of its ledger's members, which does not name the run. The pool asks those members for a ledger of the copy's name, all answer that they have none, and the handover waits for their disks.

**Why it is open.** That answer is also what a member with an empty disk gives, so it cannot be taken as proof that there are no votes. The record would have to name its run. But a folder that was
renamed while open looks just like a copy: if it were closed under the new name and then moved back, the votes that its members kept would be ignored. A fix must tell these apart, and none was tried.

**Test.** `test_a_copy_of_an_open_run_can_be_closed` is expected to fail.
