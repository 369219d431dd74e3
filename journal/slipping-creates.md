# A store whose exclusive create slips

**Found** in the project's own tests of S3 servers: some test the condition and write in two steps. Two assemblers can then both create a step's manifest. The values are the same, but the files and the time differ, and each may remove packs that only the other names.

**Done.** `init` and `up` race eight times on each shard, not once. `test_up_refuses_a_server_that_slips_in_only_some_races` fails without that. Helpers' later sweeps remove nothing while a file that the manifest names is missing.

**Not fixed.** No check at the start can rule out a later slip, and `test_a_slip_after_the_start_gives_no_second_result` is expected to fail. These designs were worked through, and none was built:

| Idea | Why not |
|---|---|
| Read the manifest back | The other write can land after any wait. |
| A lock in etcd | A paused holder's write lands after its lease, and publishing must go on while etcd is down. |
| Announce the manifest, list, and go on if alone | Safe only if others then adopt the announced bytes. Two assemblers that die after announcing different ones block the step for good. |
| Agree on the bytes first, in rounds of writes and listings or in the ledger | This would work, since a late write is then harmless. It adds at least one durable round to every step on every store. Declarations and claims need it too, and a late write could still replace a tombstone. |
