# A revoked token deleted results at a helper that was cut off

**Found by** reading, as what was left of [revoking a token](../revoking-a-token.md).

**How it showed.** With etcd down, `revoke` reached only the store. The token's next `rm` deleted a step, and its `share` opened a simulation to everyone.

**Cause.** Such a helper learns of a revocation only at its [next look in the store](revocation-stayed-in-the-store.md), up to 5 minutes later. Deleting and sharing need no ledger, so one helper is enough for them.

**Fix.** They do need the store. A helper lists the revoked tokens there before it carries out a token's `rm`, `expire` or `share`, and fails the order if it cannot.

**Cost.** One listing for each such request, and a copy of the token's id with each request of a user.

**Test.** `test_a_helper_that_has_not_heard_of_it_changes_no_results_for_the_token`.

## Still open

Until that look, the helper takes the token for all else: `status`, and opening, writing and closing runs if it reaches their ledgers. Those requests are to work while the store is down, so they cannot wait for it.
Looking more often while etcd is silent would have every helper of a large pool list the store throughout an outage of etcd, and would still leave a gap. Neither was built.
No test fails every time, since the look comes at a random time.
