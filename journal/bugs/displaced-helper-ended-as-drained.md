# A helper whose id was taken ended as drained

**Found** by a tester of the ledger. Replacements were started under the old ids. The old helpers then exited with 0 on SIGTERM, while they had the only votes.

**Cause.** A newcomer replaced the entry of a living helper, and a displaced helper skipped the handover of its ledgers.

**Fix.** A newcomer waits while a helper in another folder or on another host has its id and a lease. One that is displaced all the same, as after a pause, exits with an error if it has a copy of a ledger.

**Test.** The two tests of taken ids in `tests/cli/test_folder_identity.py`.

**Cost.** After a crash, a helper whose folder and address have both changed joins up to 5 s later.
