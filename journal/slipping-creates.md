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

**What it still rests on.** Listings must show a write that has been answered, and a caller whose own ballot is missing does not go on. A write that the server holds back until its step has been deleted can put the manifest back, without its packs.
