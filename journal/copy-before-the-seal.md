# Copying a ledger before it is sealed

**Problem.** A run waits from the seal until the successor is decided, and all its votes were read, merged and installed in between. With 500,000 votes that broke the 2 s.

| Idea | Why not |
|---|---|
| Let the new members vote at once, and fetch old votes on demand | The old members would be needed after the decision, so a drainer could not leave, and one more failure would lose votes |
| Let members that stay reuse their registers | The newcomer still needs them all |
| Copy every vote early, and correct them afterwards | Journal entries come back in any order, so a member must never be given two digests for a block. The model breaks without `COPY_ONLY_CHOSEN` |

**Choice.** A vote that a quorum has synced under one ballot is chosen, and any seal would give its digest. The driver installs those a page at a time while the members vote, and keeps the rest.
The members that it has read note which registers change, and tell the seal only those. The new copy is inert until it is nominated, as before.

The merge after the seal no longer has the chosen vote, so a third member's losing vote would win there. The driver leaves out any vote that is below one which it has installed (`LOSER_STAYS_OUT`).

**Figures.** The longest wait of a send while a member drains, by `bench/suite/handover.py`. Five helpers, etcd and the rank shared three cores of a busy machine. Each build took turns with the last release.

| Votes | Build | Wait | Last release |
|--:|---|---|---|
| 100 | With the copy, which so small a ledger skips | 13, 7, 19, 6 and 20 ms | 12, 10, 13, 14 and 10 ms |
| 500,000 | With the copy | 0.33, 0.48 and 0.62 s | 3.2, 1.1 and 1.5 s |
| 500,000 | Also freeing the old registers 4,096 at a time | 0.23, 0.17 and 0.16 s | 4.5, 2.0 and 2.1 s |
| 500,000 | 29a8c815 | 0.69, 0.45 and 0.51 s | 4.2, 3.9 and 3.7 s |
| 100 | 29a8c815, nine times | 10 to 86 ms, median 27 | 11 to 37 ms, median 21 |

With 100 votes and no handover, the longest wait was 5 to 9 ms in the first row, and 9 to 65 ms in the last. The second row showed a wrong guess, that only messages mattered: two of the old members are new ones too, and freeing their registers stopped their loops.

**What is left.** The wait still grows a little with the votes. A new publisher copies them all to see whether they are old, and the driver frees its own list at once.
All votes move behind the seal if no quorum votes, if three early copies fail, or if a new member fails after the seal. If a member that was read fails then, the third is read in full.

The first two of those take several faults. For the third, we tried to go on once a quorum of the new members had taken each page, so that a failed one would cost nothing.
227 of 500 `--rivals` seeds then failed: 220 by `members_start_alike`, and 6 by `handover_keeps_decisions`. A member that has missed a page counts as intact, and a later merge can lose that page's votes.
It would have to be told that it is incomplete, and vote only once it has caught up. That is a change of the protocol and its model, and was not made.

**Tests.** `tests/ledger/early_copy_test.cpp`, `tests/faults/test_large_ledger.py`, `EARLY=1` in the model, and two planted bugs.
