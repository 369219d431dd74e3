# Ranks that were short of CPU got late answers

**Found** in the run at full scale, and three times on one machine with some 260 Python ranks to a core: answers took up to 3.2 s, and a few were IN_DOUBT. It had no test.

**Tried.** Python ranks, 50 threads to a process and each with a connection of its own, sent one block of 1 or 2 MiB each. They were bound to one core, and four helpers were not. Each row is one run.

| Ranks | Uplinks | Answers | Over 2 s | Slowest |
|--:|---|--:|--:|--:|
| 300 | Shared | 889 | 0 | 1.23 s |
| 800 | Shared | 3,795 | 0 | 1.70 s |
| 1,200 | Shared | 1,788 | 30 | 2.54 s |
| 400 | Private | 627 | 0 | 1.78 s |
| 800 | Private | 1,090 | 1 | 2.06 s |

None was IN_DOUBT. With the helpers too on two busy cores, 400 private uplinks needed 143 s, and answers took up to 7.3 s, still with no doubt.

**That collapse** came back with 800 private uplinks and four helpers all on one core. In 25 s the ranks took 25.4 s of CPU and the helpers 0.1 s, and 15 MB were sent. The kernel shares a core among threads, and a helper has one for its
loop. Ranks that wait keep retrying, so once they fill the core the helpers get almost none, and the ranks go on waiting. With helpers on other cores, 1,600 such ranks sent 1 GB in that time. 598ee29 collapses too.
Compressing a block again after a late retry was a wrong guess: the codec had 5% of those 1,600 ranks' time, and the kernel half. So helpers must not share a core with hundreds of ranks.

**Not fixed at first.** 27 of those 30 late answers were BUSY, which is due after 1 s. The rest of their time passed in a rank that was waiting to run. An earlier limit would move the number of ranks at which that happens,
and refuse more blocks in every burst. No limit helps a thread that gets no CPU for 2 s.

**Test.** `test_ranks_that_share_one_core_are_saved_or_busy_within_two_seconds` holds 300 ranks to the promise. `test_a_rank_with_a_thousandth_of_a_core_is_answered_within_two_seconds` is expected to fail.

**Tried against the limit,** by a second reader, on paper. Another thread or the uplink can have the answer ready in time, but the call returns only when its own thread runs. The library cannot raise that thread's priority without a privilege, nor lift its cgroup's quota. The limit stands.

## A starved uplink was taken for a dead one

Once [the uplink kept to its job's cores](../uplink-keeps-to-its-job.md), that test failed now and then with 300 ranks, once after 8 s. The uplink was one thread among 600, and silent for over 0.5 s. Each rank then started an uplink of its own, on the same core.
These are the slowest answers of 20 runs, four at once on cores of their own:

| Program | 300 ranks | 1,200 ranks, in 4 or 8 runs |
|---|---|---|
| cbc8131, whose uplink takes every core | 0.41 to 0.97 s | |
| Before | 0.84 to 2.20 s | 4.5 to 7.1 s |
| No shrinking | 0.91 to 2.05 s | |
| The uplink in a session of its own | 0.88 to 2.12 s | |
| No compressing in the caller's thread | 0.89 to 1.97 s | |
| Ranks wait up to 5 s for an uplink that the kernel shows as runnable, and look every 0.1 s | 0.68 to 1.23 s | 8.7 to 20.8 s |
| **They wait up to 2 s, and look every 0.5 s** | 0.86 to 1.32 s | 6.0 to 13.3 s |

The first three trials were wrong guesses. The last was kept, since 300 ranks then keep the promise. It costs 1,200 ranks, which broke it already, some seconds more: their uplink seems never to get enough of the core.

## Silence counts in the uplink's own time

A profile of 1,200 ranks gave the uplink 0.2% of the core. After the 2 s, all ranks opened connections of their own. And each retry compressed its block again in the caller's thread, although the session had kept the record.

A rank now stays for as long as the uplink is runnable, and has had under 200 ms of CPU in that silence. So one that is stopped or spins is still left. A retry only takes the digest. These are two runs each, on a shared machine:

| 1,200 ranks | Slowest answer | The whole test |
|---|---|---|
| Waiting up to 2 s | 6.3, 6.9 s | |
| Waiting by its CPU time | 4.3, 3.6 s | 18, 59 s |
| And no compressing for a retry, in a trial version | 2.6, 4.8 s, with no IN_DOUBT | 16, 19 s |

Compressing those blocks once takes the core about 3 s, so 1,200 ranks still miss the 2 s. The `SilentUplink` tests guard the waiting. No test guards the retry.

## Ranks take turns

That no limit helps was true, but it was our own threads that took the core. The uplink had 0.4% of it. So it now lets 16 ranks for each core compress at once, and the others sleep until their turn or their BUSY.
These are runs of 1,200 ranks on a machine that others used:

| Program | Slowest answer, s | Answers over 2 s |
|---|---|---|
| Before | 3.3, 1.8, 4.2 | 578, 0, 544 |
| Turns | 5.5, 1.2, 2.2, 2.1, 3.3, 1.2, 1.3 | 0 to 45 |
| And no shrinking in such a crowd | 1.4, 1.3, 1.2, 1.4 | 0 |

400 processes of one rank each, with blocks of 4 MiB, went from 3.3 s and 10 IN_DOUBT to 1.1 s and none.

The few that stayed late with turns were first blamed on Python's interpreter lock, whose waiters were high in the profile. But a count of runnable threads showed 24 shrinkers, since the test for spare CPU looks at the whole machine and not at the job's cores.
They run at idle priority, so we suppose that one lost the core while it held a lock of `malloc` or of the address space.

**Not chosen.** A limit in each process would help only ranks that are threads. A lock for each core would stay with a paused rank. Compressing at idle priority would starve beside a solver that spins.

**Cost.** Two more local messages for a block, and no shrinking, both only with over 16 ranks for each core. There, paused ranks can hold the others up for 1.5 s.

**Left.** Private uplinks, and the parts of whole steps, take no turns. The uplink counts cores by affinity, and not by a cgroup's quota.

**Tests.** `TakingTurns` has the order and the paused ranks.

**Still open.** The test of 1,200 ranks was held to 2 s after nine such runs. In the next, beside three other tests in CI, an answer took 8.0 s, for no known cause.
Five later runs took 1.1 to 1.3 s, two of them beside one and four processes that spun on the ranks' core. So competition for the core is not the cause, and the test holds them to 2 s and no doubt again.
