# A new accountant reset the count

**Found by** the tester of the fixes for room and quotas.

**How it shows.** After a resize, a user with 60 runs in a slow bucket, who was over the quota, stored a whole quota more.

**Cause.** A count that lacked runs was dated 4 s back, and a whole one can be 30 s old. So helpers preferred the empty one, and the oldest [accountant](../several-accountants.md) took it over.

**Fix.** A count from before the first survey is dated an hour back.

**Test.** None in the tree. The tester's script passes.
