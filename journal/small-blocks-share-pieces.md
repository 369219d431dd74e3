# A crowd's small blocks share pieces

**Problem.** In `tools/swings.py` a block of 4 KB cost its uplink 0.33 ms of CPU, and the pool 0.77. The profile was flat but for `sendmsg`, so we counted frames by type. A piece held 1.6 blocks, and a vote 2.
The generator lets an uplink's 125 ranks go one by one over the burst, and each block left at once. We had guessed that beats were the cost, but there was only one for two blocks.

**Chosen.** With 16 ranks or more of a run, a rank's first block of a step waits for half of the time since the step's first came, and at most 100 ms. The last rank's block takes all along at once, and a rank that is behind never waits.

These are single runs on six cores that compilers also used, so go by the counts. The load is 12,000 ranks on 12, 48 and 12 helpers.

| For 84,000 blocks | Offers | Prepares | Commits | Uplinks' CPU | The pool's CPU | Worst stall of each step |
|---|--:|--:|--:|--:|--:|---|
| Before | 106,872 | 40,282 | 37,016 | 27.5 s | 64.9 s | 1.9 to 4.0 s |
| After | 26,207 | 11,865 | 16,857 | 15.9 s | 38.1 s | 1.1 to 3.0 s |

With 23,342 ranks on 24, 192 and 24 helpers, beats were then 1.8 for each block. Now a call that is under 100 ms old gets none. That left 0.3 to 0.5, in runs that grew only to 96 helpers.

**Cost.** If one rank of the machine does not send the step, the others' small blocks are saved up to 100 ms later.

**Failed.** A wait of up to 250 ms while votes are slow: 50,812 offers against 48,325.

**Not tried.** Letting the generator send machine by machine, since that changes the load. Gathering commits, which are 1.4 for each prepare. Another allocator, which has a seventh of an uplink's time.

**Roofline.** However well they are batched, a rank and its uplink exchange four messages for a block. A rank took 0.16 ms, with opening and making the block, and we estimate 0.1 ms for the uplink's side.
On the 13 cores that `swings.py` gives ranks on a machine of 32, that is 1.6 s for 80,000 ranks and 3.2 s for 160,000. So the larger load cannot stall under 2 s there.
Scaled down to the 23,342 ranks above on two cores, it stalled for 5 to 8 s, and 2 of 163,394 sends were IN_DOUBT, both in the growth.

**Tests.** `tests/scale/arrivals_test.cpp`.
