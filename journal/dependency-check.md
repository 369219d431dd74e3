# The code against what it relies on

A reading, by a model that had not written the code, of every use of etcd, S3, the file system, Slurm, msgpack and
libcurl, and of every caveat in the manual. No Slurm, NFS, Lustre or Amazon S3 was at hand: those findings come from
their documents alone.

## Faults found

| What was assumed | What is so, and the source | Fix, and its test |
|---|---|---|
| `SLURM_JOB_ID` names one helper to `scancel` | One task of an array has the array's own id, and `scancel` takes that for all its tasks (Slurm's `scancel.1` and `job_array.shtml`). Draining that helper would drain every one submitted with it. | Helpers are named `ARRAY_TASK`. `test_slurm.py`, `test_autoscale.py` |
| Only the codec minds a solver's floating-point mode | Declarations and statistics were handled in the caller's mode, which the library's threads inherit. With traps on and denormals flushed, the test's rank died of SIGFPE. msgpack compares and converts each double, so it would also write a denormal as 0 (`msgpack/v1/pack.hpp`). | Every C call runs in the default mode. `cpp_rank.cpp` |
| libcurl applies a request's timeout | 7.88.1 does not while the request waits for one of a host's 8 connections: one with a limit of 50 ms came back after 60 s. | The etcd client expires unsent requests itself. `etcd_kv_test.cpp` |
| "Failed to resolve host" means a lookup failed | libcurl also says it when the time has run out before the lookup begins, even for a number (`Curl_resolv_timeout` and its caller). The wait above would do that, and so would a starved process. | The message is "no connection was made in time". The same test |
| An S3 call is bounded | After a timeout libcurl waits for its resolver thread, unless `CURLOPT_QUICK_EXIT` is set (`Curl_resolver_kill`). A call with a limit of 0.1 s took all 20 s of a stuck lookup. | The option is set. `s3_lookup_test.cpp` |
| NFS's cache only delays a step | By default a client remembers absent names until the parent's attributes expire (`nfs(5)`). An assembler that had looked too early could miss a step's folder in every round, and call its blocks lost; for a closed run that is final. Opening a folder revalidates it (`nfs_lookup_verify_inode` in Linux). | A miss opens the nearest folder and looks again. `posix_store_test.cpp` checks only that it is opened |

The first guess for "Failed to resolve host" was a mere wording fault. The test written for the wording took a minute,
which showed the missing timeout.

## Found to agree

| Use | Checked against |
|---|---|
| A watch may lag or go silent without limit; reads and transactions are strictly serializable | etcd's "API guarantees" |
| Renewing an ended lease gives TTL 0, not an error | etcd's `LeaseKeepAlive` handler |
| A range with `min_mod_revision` reads every key, whatever its limit | etcd's `Range` applier |
| The gateway lists more than gRPC's usual 4 MB | A new test: 6 MB from etcd 3.4.23 |
| `If-None-Match: *` gives 412 if the key exists, and 409, to be retried, in a race | The AWS SDK reference |
| A listing goes on while `IsTruncated`, from `NextContinuationToken` | The AWS SDK reference |
| `link` may report failure on NFS after succeeding; the code looks at the link count, and callers read back | `link(2)` |
| A write-back error may be reported only by the sync; a file whose sync failed is not written again | `fsync(2)` |
| The store uses `O_DIRECT` on local file systems only, and still syncs | `open(2)` |
| `--signal=B:TERM@300` reaches the shell alone, up to 60 s early; plain `scancel` sends TERM, then KILL after `KillWait`; `SLURM_RESTART_COUNT` counts requeues | `scancel.1`, and quotations of `sbatch.1` |
| msgpack keeps NaN, Inf, denormals and whole numbers. It drops the sign of -0.0, which changes no comparison, and cells do not pass through it | `msgpack/v1/pack.hpp`, `adaptor/float.hpp` |

Not checked against a source: SigV4's canonical form, which rests on the tests with MinIO, and Lustre.

One gap was mended only later. A watch that followed a listing started at the next revision. If etcd was compacted at exactly that
revision between the two requests, and it was a deletion, the event was [lost](etcd-client.md). The audit's count of keys
noticed only if no other event came first.

## Caveats in the manual

**An undeclared 1e35 rounded all other means to zero.** Each bin now has the sum that features use for mass, which is
relative to its own terms. `analysis_bench`, one run of each at the same time:

| Sum | Mapping, GB/s | Partial results | Merge | Peak memory |
|---|---|---|---|---|
| One fixed-point scale | 2.46 | 5.8 MB | 0.11 s | 90 MB |
| Three digits for each bin | 2.51 | 16.7 MB | 0.27 s | 128 MB |

**An unclosed pool gave up after 60 s, and the program exited with 0.** A job script takes 0 to mean that the output is
safe. Calling `_exit` from an exit handler would skip the others, such as MPI's and the solver's own files.

- Python ends with 120 when its last flush of a standard stream fails (`sys.exit`'s documentation). The package makes that
  flush fail, so all other clean-up still runs.
- C cannot set the status, so it does not give up: it waits as `close` does, and says so on standard error. A program that
  is failing already keeps the 60 s, since it would otherwise hold its nodes for a pool that may be gone.
- That left status 0 when the last put of an unclosed pool was refused for good. "C cannot set the status" was wrong:
  see [exit-status.md](exit-status.md).

The other caveats describe refusals, reported failures, or losses that take more than one fault or a killed rank.

## Drift in the manual

`protocol.md` had the rank's allowance doubling (it quadruples), and lacked the limits on blocks at once and for each
machine, two rules for writing a pack, and the second holder's 60 s. In `architecture.md` the threads were miscounted,
and two folders stood above others that depend on them. The limit of 100,000 runs was stated nowhere.

## Second reading: all that changed after 0.1.0

The same kind of reading, of the relays, shared packs, claims, the folder store, the poller and the exit handler. It was
also read against the ledger's seven rules, the rule for dropping a copy, references held across a wait, and what a token's
holder can send. Each fault below was reproduced before its fix.

| What was assumed | What is so | Fix, and its test |
|---|---|---|
| A failed write is retried, and the retry tidies the step's folder | A notice that another holder had stored the records left nothing to retry, so the failed write's file stayed. The simulation showed it as `garbage_goes`; the trace of one such seed had a drainer with a slow store, the notice, and then an outage. | One record of each pack ignores such notices. `shared_packs_test.cpp` |
| Whoever first sees a manifest tidies its step | A resumed ledger counted the manifests and went on. If the last one had landed after its create timed out, and its assembler had drained, duplicate packs stayed: `garbage_goes` again, in a crowded seed. | Catching up tidies the last step. The same file |
| Whatever frees a place under the limit on blocks also serves the queue | A prepare round that was given up for a plain grant did not. If its rank never called again, queued offers could stand until a hold ended, up to 60 s, while the helper told them that it lived. | It serves the queue. `offers_test.cpp` |
| An offer is small | The address of the helper that it left could fill a 2 MiB frame, in each of 20,000 queued offers. | Over 512 bytes is refused. The same file |
| An offer's values fit its box | Values for an empty box made a transfer that was complete and never staged, which every retry resumed. | Any other size is refused. The same file |

| Found to agree | Checked against |
|---|---|
| A watch that starts from a relayed copy repeats that copy's revision, so it loses no deletion to a compaction | etcd's issue 18089 |
| A claim and the bucket's marker rest on `If-None-Match` alone, and each shard is probed before its first create | The AWS reference for conditional requests |
| A missing key gives 403 without the right to list. That is reported, and never taken for absence. The manual now names the right | The AWS reference for `GetObject` |
| A descriptor is removed from epoll by name, since a forked child may hold a copy. A child never frees its parent's pool, which would do that for both | `epoll(7)` |
| Each write to an edge-triggered eventfd wakes the loop, unread. No man page promises it | libuv and libevent rely on it too |
| A handler may call `exit` again. `exit(3)` calls that undefined, and glibc supports it on purpose. The library cannot be unloaded under its handler | glibc's `stdlib/exit.c`; `-z nodelete` |
| The notice of a superseded ledger is sent only after the swap has won. A round that is given up has used its ballot for nothing else | Rules 3 and 6 |
| A holder keeps its records until the shared pack is durable. A STAGED kept for a later attempt names records that holders guard as they do saved ones | The rule for dropping a copy |

Left as they are:

- The gap in a watch that follows a listing, above, now also reaches the helpers that listen to that relay. It is mended since.
- A link's calls in progress are not counted. A token's holder who floods a helper with them costs it memory, and a loop ends
  the process at four million timers. They are [limited](calls-in-progress.md) since.
- A pool that claims a parked run, and is stopped before the ledger has members, keeps the claim. Another pool needs `adopt`.
- With all but the second fix, 60,000 plain seeds had no `garbage_goes`. One failed `stall_is_under_two_seconds`, as it did before them: 2,154 ms,
  of which 616 were the open. A helper with a slow network had raised the rank's patience, its STAGED came too late for the first
  attempt, and the commit then waited 633 ms for that same helper before it tried another.
- Of 25,836 crowded seeds, 9 failed that check, with stalls of 2.05 to 2.70 s, and the same 9 do without the fixes. In the one that was
  traced, the rank lost a second to a healthy helper that was slow to stage, and a second more to the killed one.

## Third reading: admission and timing in large bursts

This one covered f4dfb3d to 64ac047: budgets, waves, rests, put-off calls, the loop's queues, the second commit and the metrics' totals.

| What was assumed | What is so | Fix, and its test |
|---|---|---|
| The count behind a wave's rest is always current | A large offer turned waves off and froze it. The next small block was charged for the whole gap since, and an idle helper rested for up to 2 s. | Time without waves counts as idle. `block_limit_test.cpp` |
| SAVED tells the size of the pool | Released helpers do not. A rank took the 0 for a small pool, and lost patience that a large burst needs. | Its view stands in. `rank_test.cpp` |

The first was then reproduced with 128 helpers and the ranks on 12 cores of one VM. A burst of 6,000 blocks of 2 KB met 500 of 1 MiB,
and 1,600 small ones came 2 s after. These are each run's worst stalls, in seconds:

| | Runs | Small blocks | Large blocks | The later burst |
|---|--:|--:|--:|--:|
| Before (29f5888) | 5 | 1.9 to 3.1 | 1.0 to 1.2 | 0.67 to 2.05 |
| Count all the time (6917c6c) | 3 | 2.8 to 3.0 | 1.1 to 1.9 | 0.30 to 0.37 |
| Count only while waves are on (b38c592) | 4 | 1.3 to 1.4 | 1.0 to 1.1 | 0.29 to 0.37 |

| Found to agree | Checked against |
|---|---|
| A watch may start at its listing's own revision, even if etcd is compacted there. Only an earlier start is refused | `chooseAll` in etcd's `mvcc/watcher_group.go` |
| Such a watch begins among the unsynced ones, and catches up from the store | `watch` in `mvcc/watchable_store.go` |
| Fields that were added to messages, and the grace in a progress report, break no released program | Ranks built at e522524 and f4dfb3d against helpers at 47046d3, and the reverse: every block saved and verified, none in doubt |

The reading passed the second commit, as needing two faults to do harm. [Another check](commits-in-a-crowd.md) made those faults and got SAVED for a block with no copy.

## Fourth reading: crowds on full links

This one covered 3bd3f50 to 34f1ec3: soundings, jams, retreats, lagging partners, early packs and the options of sockets.

| What was assumed | What is so | Fix, and its test |
|---|---|---|
| A partner that lags can be passed over like one that is late | Where all other domains have slower disks, each of their helpers lags in turn. With 40 ms more, saved blocks had both copies in one domain in 10 seeds of 10. | It only ranks after others in a free domain. `simulate --slow-domain` |
| Rounds that are late at several helpers mean full links | So they are when one run's ledger has lost two members. Every helper with a block of that run held all runs back, 30 s at a time; another run stalled for 23 s. | A hold needs two members with leases. Until those expire, it still happens. `--no-quorum` |
| In a crowd, silence means overload | Machines that are switched off are silent too. A large run's open never read the pool file again, and a send took 170 s to find a pool that had moved. | The file is read after three silences: 18 s. `--dark` |
| `TCP_THIN_LINEAR_TIMEOUTS` stops the doubling of a resend's delay | Only once the slow-start threshold is set (`tcp_stream_is_thin`), which a loss under BBR does not do (`bbr_ssthresh`). With every packet dropped for 0.5 s, Linux 7.3 resent 3 times under BBR with or without it, and 7 against 3 under CUBIC and Reno. | The option is gone (368ff80) |

| Found to agree | Checked against |
|---|---|
| `TCP_RTO_MIN_US` takes 2 ticks to 200 ms, so 50 ms is valid at every tick rate | `do_tcp_setsockopt`. It read back as 52 ms |
| Accepted sockets inherit it and `TCP_QUICKACK`, which `listen` resets | Read back on Linux 7.3 |
| Bytes that have arrived can be read after a reset. A peer that writes first gets the error, and a link then drops them | Tried on Linux 7.3. Between helpers, only hints go without an answer; a lost chunk is sent again |
| No buffer of the user's is read after a sounding ends an attempt | Each way out copies the backlog or closes the link. The unit tests and every plot pass under ASan and UBSan |

Not mended: if the seeds stay while most of a crowded pool's machines are switched off, a block meets up to eight silences before it asks for a view.
