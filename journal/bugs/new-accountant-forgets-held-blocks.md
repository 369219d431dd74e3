# A new accountant forgets the blocks that helpers hold

**Found by** the tester of the record.

**How it shows.** A rank runs ahead of its peer until the quota refuses it. After the oldest helper drains, it saves as much again, and so
after each further drain. That probably explains the 107 blocks that [a check](../third-check.md) saw pass a quota.

**Cause.** By reading: a new accountant expects nothing, and `Account::note_stored` (`common/usage/account.cpp`) uses what helpers hold only
as an upper limit.

**Fix.** Reports say what each helper has yet to pack, and what it last heard. So [an accountant](../several-accountants.md) needs no earlier report.

**Test.** `test_a_quota_stays_used_up_when_the_oldest_helpers_drain` in `tests/usage/test_quota_edges.py`, with one helper and with all the accountants, and `Account.ANewOneCountsWhatWaitsToBePacked`.
