# A restored run was refused, or waited for `forget`

**Found by** the tester of disks and restores. Thirty runs got short jobs and about 160 restores in place, while etcd was twice restored from a backup and helpers were killed or paused. Four to ten runs were then refused for good as "an earlier copy",
and now and then one waited for `forget` though no disk was lost. A member that was cut off from its pool refused jobs too.

All four causes begin with a helper that still goes by an [abandoned attempt](abandoned-epoch-ended-a-restored-run.md).

| Cause | Fix |
|---|---|
| A member remembered the abandoned parking, epoch 8. It took an offer to open the restored folder as epoch 3, retired it at once as outdated, and still said yes. The store then took the link, and two of its three members had nothing. A trace of each copy's life showed this | A member refuses an offer to open that has not outlived its install. The driver tries again, and that memory ends within 5 s |
| `let_go` dropped copies on a verdict "removed" that was about another opening, or was out of date. It dropped those with no votes, and in a drainer all. That was our first guess for the wait. It is real, as unit tests show, but the wait came back after it was fixed | Each copy is dropped only once the store has been asked about its own opening |
| A backup of etcd named an abandoned epoch. Helpers that had only heard of it put its link aside. Beside the packs that restarted holders repeat there, that looks like a ledger at work whose folder was swapped | Only a helper with that epoch's votes, or one that has not restarted, puts a link with members aside while another copy of the folder is in place |
| `open` refused a job on its directory's word alone | It first has etcd confirm the entry, and asks the members. Otherwise the job tries another helper. The first attempt did so only where a reader says "earlier copy", and missed the look that goes by the helper's own opening. The second took a parked entry as confirmed, so a member that had just woken still refused jobs for 2 s, as the tester of the fix found. A parking now gives way too |

**Was anything lost?** Not by the wait: a copy that has voted is no offer, so a quorum keeps each saved block. The drainer's case in `let_go` could have dropped votes. It was seen only in a unit test.

**What was left.** With all four fixes, both runs of the tester's load passed, though 3 and 5 opens were refused before a retry worked. With the first three, one of two left a run refused for good. A link with members was aside again, and who wrote it was not traced. A member that restarts with votes of the abandoned attempt still may, as may any helper while the folder is away.
The last was seen in 1 of 16 tries: a crashed member restarted just as the folder was away, and put its old link and a pack aside before it heard of the parking. Another try ended with `Closed` for the job's blocks. The code before these fixes passed 16 tries, but has the same path.
The error names the folder to delete. By reading, a member that hears of the abandoned parking just after it has said yes still retires the offer. Neither shows every time, so neither has a test.
To doubt every such offer would close the second gap, but each offer that lost a race would then stay, and be looked up in the store, until its helper drains.

**How it ended.** All four fixes are gone, with their cause. A restored run [has a new uid](../chain-apart-from-the-folder.md), so nothing that a helper remembers of the abandoned attempt is about it.

**Tests.** `tests/cli/test_restored_runs.py`, `tests/faults/test_stale_member.py` and `simulate --histories`.
