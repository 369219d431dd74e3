# A replacement at a dead helper's address hid its death

**Found** by a tester of the data path. For 5 s `status` said that the pool bore a failure, and the ledger did not move.

**Cause.** Reports and open links were matched to helpers by address alone.

**Fix.** A report counts only for the id that it gives. A member counts as gone once a later helper has joined at its address.

**Test.** `test_a_newcomer_at_its_address_does_not_pass_for_a_dead_member` in `tests/cli/test_folder_identity.py`.

**Cost.** A pass over the active helpers for each look at a fellow.
