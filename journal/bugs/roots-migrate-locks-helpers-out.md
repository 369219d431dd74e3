# Root's `migrate` locks the helpers out

**Found by** the tester of the operator's tools.

**How it shows.** `migrate`, run by root on a service's folders, exits with 0. Each ledger member then exits at its start, since it may not
read its votes.

**Cause.** `append_votes` (`operator/migrate/old_journal.cpp`) makes its segment as the caller, and not as the folder's owner.

**Fix.** When root has migrated, what it owns in each folder goes to that folder's owner. So migrating again also mends an earlier one.

**Test.** `test_what_root_migrates_stays_with_the_helpers_account`.
