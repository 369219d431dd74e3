# A block with no copy left could be acknowledged

**Found** in the project's own review of the send path, and stated as a limit. Receipts stayed good for 2 s, and both holders could be lost in that time.

**Cause.** A commit asked only the ledger.

**Fix.** Once the vote is decided, the helper that commits needs one of the holders to have answered, in the incarnation of its receipt, a question of the last 100 ms, on a link that is still open. One answer serves for all blocks of that holder.
A holder that it has seen drain counts too, or one paused helper in a resize would leave ranks in doubt. If the first holder is silent for 50 ms and the second holds any parity, that one is asked for the very block,
and asks the holders of its stripe in turn. Otherwise the rank stays in doubt, and its retry stages the block again.

**What the first fix got wrong.**

- Parity counted unless a stripe was known to lack two records, which took 5 s after a power loss. And one such stripe spoiled all others on that helper.
- A holder that the committing helper had never heard of was taken to have drained or just joined.
- One block without holders kept its whole batch waiting until all were in doubt, and two such batches stopped an uplink's commits for that step. Now the others are answered after 0.15 s, a batch holds up the next for 0.5 s at most,
  and the retry goes to another helper.

**Tests.** `test_a_block_with_no_copy_left_is_not_acknowledged` in `tests/faults/test_lost_holders.py`, `tests/publish/presence_test.cpp`, and `CommitsThatAreStuckDoNotHoldUpTheNext`.

**Cost.** A commit may take one more round trip, and a helper asks each holder up to ten times a second. A striped block whose holder is paused takes 50 ms and two round trips more. Two holders that both restart during a commit leave it in doubt.

**It came back in part.** Once the holders were [asked beside the vote](../commits-in-doubt-in-the-full-crowd.md), any answer counted for 0.6 s, so a slow vote hid the power loss of both. The review of the known bugs named that.
Only slow holders need so long, since only they are costly to ask again. So an answer now counts for 100 ms and six times what it took, up to 0.6 s. That costs a round trip to quick holders after a vote of over 100 ms.
`HoldersThatLosePowerDuringASlowVoteAreMissed` fails without it. An older test required that a quick answer count after 0.3 s of silence, which is the bug. It now requires that of a slow answer.

**What is left.** Both holders can be lost after the last answer and before the rank hears SAVED. No protocol can close that gap, since any check precedes its message, and the outcome is that of [two losses just after the acknowledgement](repair-waited-for-the-lease.md).
