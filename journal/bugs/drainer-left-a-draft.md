# A drainer left a draft in a published step's folder

**Found** by a sweep of the simulation: seed 3145 of 5,000 failed `garbage_goes`.

**Cause.** Two draining members assembled one step. The second wrote its draft after the first had published and tidied up. Its ledger then moved, which ended the task that would have tidied up again, and it left 30 s before its own sweep.

**Fix.** The write that loses tidies up in the same piece of work, and a drainer waits up to 2 s for such work.

**Test.** That seed, which CI's sweep includes. It goes the same way up to the lost write. A later change to the protocol will draw it anew.

**What is left.** A store that takes longer can still keep the draft. No result names it, and `tidepool rm` deletes it with its step.
