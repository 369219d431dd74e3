# Telling whether a pool is healthy

Trials as a user found the dashboard green in three bad states. Each had the same cause: a figure was recorded only when
the work succeeded.

| State | It showed | Why |
|---|---|---|
| Ranks blocked for 45 s | A worst stall of 32 ms | A block counted once it was staged. |
| 30 steps unpublished | A small lag | The lag began when the assembler took the step up. |
| etcd dead, or out of space | Nothing | Helpers answer from their copy of etcd. |

So each figure is now the longer of the last wait that ended and the oldest that has not. The rules moved from the page's
script into one C++ file, which `status` and the metrics use too.

## Where the backlog comes from

| Option | Why not |
|---|---|
| The dashboard reads ledgers, and times steps itself | It reads 16 ledgers a look and 8 steps of each. `status`, and a dashboard that has just started, have no past. |
| Times in the votes | Helpers' clocks differ, and each vote would grow, on disk too. |

Chosen: each ledger member notes when a step last got a new vote, and reports ages with its counters. A member may have missed
votes, so the newest view wins. When a ledger moves, [its members pass the times on](bugs/lag-restarted-with-the-ledger.md).

A step used to count as held up 5 s after it was first seen open, which is true of any run whose ranks write over 10 s. What
marks a stuck step is that blocks have stopped coming.

## A stall between two looks

Helpers first reported only the newest step's stall. When a long wait ends, the steps that were due meanwhile follow within
milliseconds and replace it. One maximum for the last minute would hide a second, shorter stall from the chart. So a helper keeps
the longest wait of the last minute, the longest since that one, and so on, each with its time. That list holds the
worst since any earlier look.

## Who checks etcd and the store

| Option | Why not |
|---|---|
| The operator's command | Its machine may have neither etcd's certificate nor the store, and may reach what helpers cannot. |
| Helpers report their last error | Under a NOSPACE alarm etcd still renews leases, and an idle pool writes nothing, so there is no error. |
| Every helper, all the time | A thousand writes to each service for every look. |

Chosen: one helper, when asked. A fault that only other helpers have shows through their leases and their own failed writes.
