# A burst from one crowded machine ended in doubt, or late

**Found** by a check of the main job. With no fault and default settings, 3,240 ranks on ten cores got 11 to 366 IN_DOUBT, and answers took up to 2.8 s. Release 0.2.0 had none.

**Causes.** All those ranks share one uplink, whose one thread was the limit. Four things took the time that its answers needed.

1. For each open stripe, at each event, it walked all its ranks to see whether one had yet to send. Each rank that attached a run made it walk them all too.
2. It sent each waiting rank a beat every 200 ms, which is 16,000 messages a second. Sending had half of its CPU.
3. Its timers wait until all earlier calls are read, so in the worst of a burst it sent no beat at all. Ranks took it to be spinning, and 2,985 to 4,073 times in a run one left for an uplink of its own. That swamped the helpers.
4. Each of the 36 processes shrank waiting records on ten threads. Those had the lowest priority, but took locks that the answering threads needed, by all signs: a BUSY, which is due after 1 s, took up to 3.5 s.

**Fixes,** in the order in which they were tried. Each row has the rows above it too, and is of two to four runs on a machine that others used.

| Change | IN_DOUBT | Slowest answer |
|---|---|---|
| None | 3 to 1,101 | 2.2 to 3.5 s |
| Shrink only while the machine has at most two runnable threads for each core | 0 to 31 | 1.3 to 1.9 s |
| Count the ranks of each run; beat when the timer is overdue; read a staged rank's commit first | 0 to 54, and no rank left its uplink | 1.8 to 1.9 s |
| Beat at most 256 ranks at a time, and tell a crowd how seldom its turn comes | 0 | 1.2 to 1.7 s |
| Shrink under `SCHED_IDLE`, so that any other thread takes the core at once | 0 | 1.2 s |

**A wrong guess** was that shrinking was the whole cause, since a run without it had no doubt. A lock for each core, shared by all processes, was weighed for it and not needed.

**Tests.** `test_every_send_is_saved_or_busy_within_two_seconds` in `tests/faults/test_crowded_machine.py`, and `CrowdedUplink.BeatsNoMoreRanksThanASmallOne`.

**Cost.** Ranks still leave a dead or stopped uplink within 0.5 s. But with over 256 ranks, one that spins or is frozen is left only after 0.5 s for each 256, rounded up to a power of two. Their reasons for BUSY are as much older.
A machine that is far overloaded sends its records unshrunk.

Timed alternately on an idle machine, three runs each:

| | IN_DOUBT | Slowest answer | Worst stall |
|---|---|---|---|
| 78f7a6a9 | 28 to 999 | 1.9 to 2.1 s | 3.8 to 3.9 s |
| 59ac0c5c | 0 | 1.3 to 1.5 s | 2.8 to 3.4 s |
