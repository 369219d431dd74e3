# The pool ignored `expire --never` from release 0.3.0

**Found by** the tester of upgrades and restores. The [numbered rules](../deletion-on-proof.md) had caused it.

**How it showed.** A run's rule had been set twice. The old command succeeded and showed "never", and the pool deleted the steps.

**Cause.** The old program replaces the file `expiry`, which the pool no longer read once there was a second rule.

**Fix.** Each later rule is copied to `expiry`, and marked as a copy. If the mark is gone, that file is the latest rule. So a pool that goes
back to 0.3.0 finds the latest rule too.

A tester of this fix found that a damaged `expiry` then kept any new rule out. It is now replaced.

**Tests.** `Visit.FollowsARuleThatRelease030HasSetLast` and `Order.ReplacesADamagedRule`.

**Cost.** One more read in each visit to a run with several rules.
