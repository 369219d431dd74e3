# A ledger of two waits for the store after a restart

**Found** by an independent test. In a pool of two, one helper restarts while the store is down, and its runs are busy until the store is back. Release 0.3.1 went on.

**Cause.** The store [judges a ledger of two](../members-are-never-reused.md#a-ledger-with-only-a-quorum) unless both members are intact. A restarted disk may be old, and have forgotten a seal that passed judgment to the store. That rule is what lets such a ledger go on after a death.

**Open.** No fix is known that keeps both. A ledger of three is not affected. The test is `test_a_ledger_of_two_goes_on_if_one_restarts_while_the_store_is_down`.
