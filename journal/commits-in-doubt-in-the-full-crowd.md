# Commits end in doubt in the full crowd

**Found** by running `tools/swings.py` with 80,000 ranks and 64, 256 and 64 helpers on one machine of 32 cores. Every block was saved and published, but P4 and P6 were broken. At fd49fd0, one machine
gave 41,013 IN_DOUBT for 560,000 blocks. On a faster one, three alternating runs gave 454, 446 and 164, against 88, 0 and 0 at 598ee29.

**Cause.** [Asking a block's holders](commit-did-not-ask-its-holders.md) came after the vote, on links that were still to be opened, and gave up on slow holders after 0.15 s. On 28 cores, with `--sizes 64 256 --period 6 --view-delay 6`:

| Program | IN_DOUBT in three runs |
|---|---|
| 598ee29 | 2, 11, 0 |
| fd49fd0 | 266, 63, 138 |
| It does not ask | 0, 3, 0 |
| It opens the links at the prepare, and gives slow holders 1 s | 3, 25, 3 |
| It also asks beside the vote, and takes any answer of the last 0.6 s | 0, 5, 0 |

A wrong guess was the shorter turn of a batch: with turns of 60 s there were 417, 250 and 43.

**Fix, in part.** fd94028 opens the links at the prepare and asks beside the vote. It is more cautious than the trial: slow holders get three times what the others took, since
`ABlockWithoutHoldersDoesNotHoldUpItsBatch` allows no flat second, and an answer counts only from just before the commit came. With `--sizes 64 256 64` it gave 199, 145 and 129, against 255, 205 and 508 at 838f1da,
and answers still took up to 2.2 s. **So the bug is open.** We did not find out whether the caution or the added shrink explains the gap to the trial.

**Tests.** `HoldersMayBeAsSlowAsTheVoteWas` and `AnAnswerDuringTheVoteCountsUnlessTheVoteWasLong`, which fail without the fix. No test runs this load.

**Cost.** A holder's answer can be 0.6 s old when the vote is decided, instead of 0.1 s. That widens the time in which the power loss of both holders goes unnoticed.
