# A late assembler spoils a restored run

**Found by** the tester of the fixes for restores. An assembler's mount of the store hung during a step. Others took over, the run left `status`, and it was restored in place. A new job saved a block of that step.
When the mount came back, the old assembler created the abandoned attempt's manifest in the restored folder. The new block's pack was deleted, and the step read as damaged. If the mount hangs a little later, the old assembler deletes that pack itself, and the step is never published.
It is older than [those fixes](restored-run-was-refused.md).

**Cause,** from reading the code. A restored folder has the run's uid, so the only fence is `StoreGate::check_copy`. That goes by the opening which the helper's directory has at a piece of work's first check, and not by that of the epoch whose work it is.
While the mount hangs, the directory forgets the run or learns the new opening. [A late link](woken-member-wedges-a-restored-run.md) gets in the same way.

**Tried, and not kept.** Each piece of work took a copy of all openings when it was queued. The manifest still got in, in 2 of 4 tries, by a way that was not traced. The deletion showed in none of 4, but it was rare before too.
That also copies a map of all runs for each call of the store, and no other test was run on it.

**Fix.** A restored run [has a new uid](../chain-apart-from-the-folder.md), so the old assembler knows none of its keys. A backup that is merely put in place takes no job.

**Test.** `simulate --histories` delays any request past a restore. The tester's script had hung the mount after a given number of calls, and showed the bug in 14 of 21 tries.
