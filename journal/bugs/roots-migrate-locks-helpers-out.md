# Root's `migrate` locks the helpers out

**Found by** the tester of the operator's tools.

**How it shows.** `migrate`, run by root on a service's folders, exits with 0. Each ledger member then exits at its start, since it may not
read its votes.

**Cause.** `append_votes` (`operator/migrate/old_journal.cpp`) makes its segment as the caller, and not as the folder's owner.

**Not fixed.** No fix has been tried.

**Test.** `test_what_root_migrates_stays_with_the_helpers_account` in `tests/open_bugs/test_accounts.py` is expected to fail.
