# Commits end in doubt in the full crowd

**Found** by running `tools/swings.py` with 80,000 ranks and 64, 256 and 64 helpers on one machine of 32 cores. Every block was saved and published, but P4 and P6 were broken. At fd49fd0, one machine
gave 41,013 IN_DOUBT for 560,000 blocks. On a faster one, three alternating runs gave 454, 446 and 164, against 88, 0 and 0 at 598ee29.

**Cause.** [Asking a block's holders](bugs/commit-did-not-ask-its-holders.md) came after the vote, on links that were still to be opened, and gave up on slow holders after 0.15 s. On 28 cores, with `--sizes 64 256 --period 6 --view-delay 6`:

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

## Hedged prepares outbid their own commits

After [the uplink kept to its job's cores](uplink-keeps-to-its-job.md), the load in proportion on five cores (12,000 ranks on 10, 40 and 10 helpers) had no IN_DOUBT. With 64, 256 and 64 helpers on the same cores it had
438 and 5,265. In the run whose record we read, nearly all came while a resize took CPU from the working helpers.

We then gave the pool one shared core, for 8,000 ranks on 16, 48 and 16 helpers, and logged each round. Asking the holders took 1 ms at the median, so it was no longer the cause. But members
refused a fifth of all votes as outbid, although no block had a rival. A prepare is late after six times what *other* helpers took, and an uplink sends all its votes to one. So it had no such figure, and hedged after
0.325 s. The first answer won, and the second helper's ballot then outbid it. That commit needed three rounds, was hedged in its turn, and two helpers duelled.

| Rule | Votes outbid | IN_DOUBT in each run | In the simulation |
|---|---|---|---|
| Before | 19 to 27% | 475, 474, 2 | |
| While copies are slow, hedge a prepare after 1 s and a commit after 0.5 s | | | Seed 24 of `--hog` fails |
| The same, with 1 s or more for a prepare | 2% | 0, 0 | Not run |
| The same, with as long as a copy gets | 6 to 7% | 0, 0 | Seed 24 of `--hog` fails |
| 1 s and 0.5 s, only if the helper has spoken in time (538739da) | 4 to 11% | 1, 40, 184, 4 | Seed 12 of `--long-queue` fails |

The machine was shared, and the last row's runs had less of it: their median prepare took 150 to 180 ms, against 120 to 140. So the share of outbid votes is the figure to go by, and the counts of IN_DOUBT do not rank the rules.

**None was kept.** Slow copies also come from full disks, where votes are quick. A helper behind a slow link then kept ranks waiting, and added over 2 s to their stall. Its own word was meant to tell the two apart, but one with 160 ms of delay
still spoke in time. The next thing to try is to judge that word against the quickest answers of other helpers.

We did not let a member accept a lower ballot for the same digest. The higher one's proposer may have bound another digest, which it found in an earlier vote.

## Hedges share a ballot

Those rules all tried to hedge less. This one makes a hedge harmless. A ballot is named after a hash of its batch's slots, digests and holders, so helpers that are given the same batch have the same ballot.
They bind it only to the batch's own digests. One that finds another digest's vote goes on under a ballot of its own. One that is outbid first tries the round that it was told of, which may be its twin's.

With 80 ranks on 16 helpers that all have 65 ms of delay, outbid answers fell from 333 to none. [Fuller pieces](small-blocks-share-pieces.md) then cut the overload itself.

**Tests.** `HelpersThatAreAskedForTheSameVotesDoNotOutbidEachOther` fails without it, and `SharedBallots` guards the rule.

## The quickest answer sets the patience

The rules that failed went by how long *copies* took, which full disks also lengthen, or by the word of the helper in question. An uplink now keeps each helper's quickest recent answer of any kind, and its latest vote, also one that lost its race.
If it has such figures of over f helpers, the quickest of them sets the patience: three times a vote, or nine times an answer. One sound and quick helper thus keeps the hedge as early as before.
The limits are 1 s for a prepare and 0.5 s for a commit, which must still get past a faulty helper.

**Tests.** `WhenEveryHelperIsSlowNoVoteIsAskedForTwice` is exact again. `OneSlowHelperDoesNotPutOffTheHedgeOfAVote` guards the other side.

**Cost.** In a pool that is slow throughout, a faulty helper can hold a prepare for 1 s instead of 0.5 s.

That did not end the doubt: with 6,000 private uplinks it went from 3,889 answers to 2,078 and 5,680. The rest was that [commits queued behind the crowd](bugs/commits-queued-behind-the-crowd.md).
