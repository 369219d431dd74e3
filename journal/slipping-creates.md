# A store whose exclusive create slips

**Found** in the project's own tests of S3 servers: some test the condition and write in two steps. Two assemblers could then both create a step's manifest. The values were the same, but the files and the time differed, and each could remove packs that only the other named.

**What failed.** `init` and `up` race eight times on each shard, but no check at the start rules out a later slip. These designs were worked through and dropped:

| Idea | Why not |
|---|---|
| Read the manifest back | The other write can land after any wait. |
| A lock in etcd | A paused holder's write lands after its lease, and publishing must go on while etcd is down. |
| Announce the manifest, list, and go on if alone | Two assemblers that die after announcing different bytes block the step for good. |
| Agree in the ledger | Declarations, claims and parked ledgers have no members. |

**Fix.** On S3, every create of a file with contents first agrees on the bytes, by Paxos over plain writes and listings. A caller writes a ballot, lists, takes the highest vote's bytes or else its own, writes its vote, and lists again.
If no ballot is higher, it makes the conditional write. Whichever writes slip through then have the same bytes. Ballots go only once the file is there, and from then on even such a server refuses every create.
A folder needs none of this, since `link` is one step on the server, also on NFS.

**Tests.** `test_a_slip_after_the_start_gives_no_second_result` fails without the fix. `tests/store/agreeing_store_test.cpp` races callers on a store that always slips, and ends them at every call.

**Cost.** On S3 a manifest takes a read, two writes, two listings and two removals more, in six round trips. Packs and folders are not affected. A caller that dies leaves two small files in the run's folder.
One that fails removes all but the highest ballot and the highest vote, which is safe: that ballot stops whoever a lower one would, and no other vote is read. At first it removed nothing, so a bucket that refused the manifest got more ballots with each try (`CreatesThatFailLeaveOneBallotAndTheVoteThatCounts`).

**What it still rests on.** Listings must show a write that has been answered, and a caller whose own ballot is missing does not go on.

**A write that is held back** until its step has been deleted replaces the tombstone, as a reading of this design showed. The step was then listed again, without its packs. No client can stop that write, and its sender may be dead, so it cannot be left to mend it.
Readers now go by the mark `deleted-FROM-TO`, whatever the manifest holds, and the next `rm` empties the manifest again. `test_a_slipping_write_does_not_bring_back_a_deleted_manifest` and `Damage.ADeletedStepStaysSoIfItsManifestComesBackOrIsLost` fail without that.
It costs a listing of the run's folder when a step is opened.
