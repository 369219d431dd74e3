# A rule went on deleting after `expire --never`

**Found** by the tester of open leads: the command succeeded while 500 steps were listed, and they and the run were deleted afterwards.

**Cause.** A visit read the rule once, for up to 512 steps and the run.

**Fix.** The pool writes each expiry down, reads the rules again, and creates a verdict. `expire` stops those without a verdict, finishes the others, and says so. See [deletion-on-proof](../deletion-on-proof.md).

**Test.** `Visit.DeletesNothingOnceItsRuleIsWithdrawn` withdraws the rule before each call in turn.

**Cost.** About a dozen more calls in a visit that expires steps. In a store with no room for the two files the pool deletes one step at a time until there is, so one step can go late. At first all could, as the tester of the fix showed (`Visit.HeedsAWithdrawalForWhichItsOwnDeletionHasMadeRoom`).
