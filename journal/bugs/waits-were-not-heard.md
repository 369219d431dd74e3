# Runs were green while their ranks waited

**Found** by an independent test in a browser. With three of four helpers paused, a run was "running" at 8 ms through a stall of 30 s, or "idle". Afterwards the stall had the cause of its last instant, and the next step's bar inherited it. Ranks that reached no helper never showed.

**Cause.** A wait travelled only with a block's own requests, which go where the trouble is. It lapsed after 3 s, and no news then counted as good news.

**Fix.** Each uplink sends a [pulse](../../docs/protocol.md#pulses) to any one helper that answers, also while nothing waits. The stall is unknown if an uplink falls silent, or the ledger lacks a quorum. A stall that has ended gets the cause that most looks saw.
Waits in a commit now count too. Blocks' requests no longer carry a wait.

**Tests.** `test_the_stall_grows_while_all_helpers_but_one_are_paused`, in a browser, `test_a_run_whose_ranks_reach_no_helper_is_unknown`, and `health_test.cpp` and `board_test.cpp`.

**Cost.** One small call every 2 s from each uplink, and four times as many while it waits. A job that is suspended, or whose machine has lost power, is an alert for up to ten minutes.

**What failed.** The sender's own cause named a healthy helper, which was late only because it waited for the others. If the ledger lacks a quorum, its silent members are now the cause. Reading such a ledger held each look up for 5 s, so it is not tried.
The first pulse came 200 ms after the open, and a rank that was cut off sooner stayed unseen.

**Rejected.** Timing the silence by the clock: a helper that was paused would take all its senders for silent. It counts its own ticks.

**Found in the fix,** by an independent test of the writers. A forked child kept a closed writer's sockets open, so that it seemed silent; an uplink now ends with an empty pulse. In a pool of one active helper an uplink has no view, and nobody to tell; such a pool is now an alert itself.
