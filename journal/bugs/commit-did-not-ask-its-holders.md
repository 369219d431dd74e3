# A block with no copy left could be acknowledged

**Found** in the project's own review of the send path, and stated as a limit. Receipts stayed good for 2 s, and both holders could be lost in that time.

**Cause.** A commit asked only the ledger.

**Fix.** Once the vote is decided, the helper that commits asks the holders. It needs one to answer, in the incarnation of its receipt. Only a question that left after the decision counts, and one answer serves for all blocks that wait for that holder.
A holder that has drained counts through [its heirs](#a-holder-vouched-for-its-heirs). If the first holder is silent and the second holds any parity, that one is asked for the very block,
and asks the holders of its stripe in turn. Otherwise the rank [places the block again](../late-holders.md).

**What the first fix got wrong.**

- Parity counted unless a stripe was known to lack two records, which took 5 s after a power loss. And one such stripe spoiled all others on that helper.
- A holder that the committing helper had never heard of was taken to have drained or just joined.
- One block without holders kept its whole batch waiting until all were in doubt, and two such batches stopped an uplink's commits for that step. Now the others are answered after 0.15 s, a batch holds up the next for 0.5 s at most,
  and the retry goes to another helper.

**Tests.** `test_a_block_with_no_copy_left_is_not_acknowledged` in `tests/faults/test_lost_holders.py`, `tests/publish/presence_test.cpp`, and `CommitsThatAreStuckDoNotHoldUpTheNext`.

**It came back in part, twice.** To spare a round trip, holders were [asked beside the vote](../commits-in-doubt-in-the-full-crowd.md). An answer counted for 0.6 s, and later for 100 ms and six times what it took.
A power loss of both holders in that time went unnoticed. Now no answer from before the decision counts, however recent. The `Confirming` tests whose holders lose power just before the vote ends fail with either earlier rule.

**Cost.** Every commit takes one round trip more, after its bytes have left the link. A helper has at most three questions out to each holder, so a crowd's commits share them.

## The gap after the last answer cannot be closed

SAVED now means that, after the vote was decided and before the send returned, helpers that suffice to give the block each said that they had their part. They can still all lose their disks before the rank hears it.

*Claim.* If a block is kept on a bounded set of disks, no protocol that ever answers SAVED can promise that one of them exists when that answer arrives.

1. Take a run in which the rank hears SAVED at time *t*. Let *H* be the helpers with the block's bytes or parity then. Messages take time, so let *d* > 0 be the least that any needs from one of them to the rank, by any route.
2. Take a second run that is the same until *t* − *d*/2, when all of *H* lose power and their disks.
3. Nothing that happens at *H* after that moment can reach the rank by *t*, and that includes the absence of a message. So the rank sees the same in both runs, and hears SAVED in the second too.

A further check only moves *t*, and the argument applies to its last message. A lease does not help, since a machine cannot promise to keep its power.
A larger *H* makes the event rarer, and `--failures 2` offers that. Waiting for the store would remove the need for *H*, but the store may be down, and sends must go on then.

The second run also has no outcome of its own. It ends as a third does, in which *H* is lost just after *t*: the limit that two copies cannot bear two losses at once.
`status` reports the block as lost, its step waits, and sending it again repairs it.

A second reader tried three ways round it, and none works:

- *The rank keeps the bytes, so that it is in H and d is 0.* They are then on no disk that outlives its job. To keep them until they are stored, it needs unbounded memory while the store is down, or must stop sending.
- *The rank stays on its links to the holders, and takes a closed one for a loss.* A power loss closes none, which is point 3.
- *SAVED is provisional until `flush`.* That is the further check, and its own answer has the gap.

## A holder vouched for its heirs

A holder that no longer had the block still counted: one that had drained, a drainer that had passed the block on, one that had dropped it as a surplus, and a parity's holder that had heard of any of those. If the helpers that got the block lost their disks before the commit's answer, it was SAVED with no copy.

Each helper now keeps a *bequest*: the last step of each run of which it has left a record, all the helpers that it left any to, and the fewest copies and domains that any record got. Fewer of those heirs than that may be silent, and an heir's own bequest is followed in turn.
A holder that still runs is asked for the very block first, so the heirs matter only if the block has left within its send.

| How the committing helper learns the heirs | Outcome |
|---|---|
| It does not, and the rank places the block again | A shrink would send blocks twice, and end in doubt on a full link. It is now the fallback |
| It asks the whole pool whether it is there | A thousand connections for one commit, and wrong if an heir was replaced before the asker started |
| The drainer writes them to etcd | A further write and view for each drain, and no use for a holder that stays |
| A list of heirs for each record | Exact, but megabytes for a backlog, and a helper that stays could never forget it |
| One small bequest with each answer, and a drainer's last one to all active helpers | Chosen |

**Cost.** A drainer that was not idle calls each active helper once, and waits up to 0.15 s for a silent one. The commit of a block whose holders have both left records takes one more round trip.

**Tests.** `ConfirmingHeirs` in `tests/publish/presence_test.cpp`.
