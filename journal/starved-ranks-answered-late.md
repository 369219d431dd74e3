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

**Not fixed.** 27 of those 30 late answers were BUSY, which is due after 1 s. The rest of their time passed in a rank that was waiting to run. An earlier limit would move the number of ranks at which that happens,
and refuse more blocks in every burst. No limit helps a thread that gets no CPU for 2 s.

**Test.** `test_ranks_that_share_one_core_are_saved_or_busy_within_two_seconds` holds 300 ranks to the promise, and is expected to fail now and then with 1,200.
