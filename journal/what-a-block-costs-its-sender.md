# What a block costs its sender

## The problem

The generator's scenarios count the making of their data as a rank's cost, and run hundreds of ranks on one loop. `./run bench costs` has real C processes, makes the data beforehand, and gives the CPU of ranks, uplink and helpers apart.
By it, a block of 4 KB cost its rank 280 µs, of which the codec is 3%. Blocks of 4 KB had also become slower since 68db1369.

## The roofline

A rank woke five times for a block: for its own call, to hand the block to the loop's thread, for STAGED, for SAVED, and to hand the answer back. The promises need two: its own call, and the answer.
A bare prototype with those two took 74 µs where the product took 295.

## What each change gave

"Side by side" means at the same time on the same four cores of a busy machine. Other figures are from a 32-core AMD EPYC VM that ran nothing else, with the versions taking turns.

| Change | Gain by itself | Kept? |
|---|---|---|
| [Shrink only where it pays](shrinking-only-where-it-pays.md) | 8 MiB: 0.39 of the ranks' and uplink's CPU | Yes |
| A caller that waits for its send runs the loop itself | With the next row, at 4 KB: 260, 239 and 252 µs in the rank, against 306, 269 and 278 | No: see below |
| The watch on a rank's uplink ends with its last call, and so does not wake an idle rank | Not timed alone | Yes |
| The caller builds a small step's ending itself | Whole steps of 4 KB, side by side: 262 to 295 µs in the rank, against 317 to 340. Both had the lent loop | Yes |
| After a vote, ask one holder of each block first | See below | Yes |
| mimalloc in every process | Side by side: nothing, and 20 MB more in each helper | No |
| A larger thread cache in glibc's malloc | Side by side: under a tenth in the rank, and nothing elsewhere | No |
| A stripe's small records go with their offer, without credit | 256 KB, side by side: 0.85 of the uplink's CPU, and 0.98 of all | No. They would fill the window until they are synced |

### Lending the loop

A signal handler may call `exit` or jump away while the caller sleeps, and the send and all puts must then go on.

| Option | Outcome |
|---|---|
| Both threads wait on the one epoll, and Linux wakes the last to have come | Not built. With level-triggered sockets it wakes the other too |
| The caller blocks signals while it waits | Not built. They would go to other threads of the solver |
| The loop's thread waits on a second epoll, from which the caller takes the loop's out. An alarm brings it back after 120 ms | Built in 953f13d0. It costs a connection two more descriptors, and a send four more system calls |

A caller borrowed the loop only while its send was the connection's one call, for 100 ms at most, and from 68ba2968 on only if its last send had been that quick.

**It was taken out, because it harms a crowd.** With 1,200 ranks on one core of a busy machine, the slowest answer took 1.08 to 1.91 s in 20 runs, and one of them left five sends IN_DOUBT.
Without it, 25 runs took 1.05 to 1.27 s, and six of those differed in nothing else. We suppose that the loop's thread pays for the second epoll and the alarm at each of its turns, but did not profile that.
A twentieth of a small block's whole CPU is not worth a promise.

### Why small blocks had become slower

SAVED now needs a holder's answer to a question from after the vote. The committing helper asked every holder of every block. In `4kb`, side by side, these were the raw MB for a CPU-second of the service, in two runs:

| 68db1369 | Asking every holder | Asking first holders only | Asking nobody, which is unsafe |
|---|---|---|---|
| 7.8, 8.1 | 6.8, 7.3 | 6.9, 7.7 | 8.3, 8.3 |

So the question accounted for the loss. One answer is enough for a block, and the committing helper is often a holder, since both are chosen from the head of the run's set.
It now asks itself if it is one, else a holder that it asks for other blocks, else the first. The others are asked after 5 ms, or at once if that one fails or is known to be late. What counts as proof has not changed.

**That has not ended the loss.** Later, at 42cfc261, `4kb` had 0.87, 0.83 and 0.92 of 68db1369's MB for a CPU-second, side by side, and 0.94, 0.87 and 0.98 of its rate.
Much else had changed by then, so the rule's own gain is not known, beyond the fewer questions that its test shows. The round trip after the vote remains.

## Against 68db1369

42cfc261 over 68db1369, side by side, in three runs. They were not timed on a quiet machine.

| Scenario | Ranks' CPU | All CPU | Target for all CPU |
|---|---|---|---|
| `cost-256kb` | 0.96, 0.92, 0.95 | 1.00, 1.01, 0.99 | 0.33, missed |
| `cost-4kb` | 0.95, 1.00, 0.95 | 0.98, 1.08, 0.98 | 0.33, missed |
| `cost-4kb-steps` | 0.87, 0.85, 0.82 | 0.97, 0.97, 0.93 | |

`cost-8mb` shows little there (0.87 to 0.92 of the ranks' CPU), since a busy machine leaves 68db1369 no idle core to shrink on. On a quiet one it was [timed against 02521145](shrinking-only-where-it-pays.md#figures), which shrinks by the same rule as 68db1369.

## Interfaces

On a busy machine, C, C++, Fortran and Python sent 8 MB in 6.5 to 8.0 ms, and 4 KB in 3.6 to 4.3 ms, in any layout (`bench/interfaces/time_calls.py`). Python's `put` of a small block takes 0.11 ms against 0.05.
ADIOS2's engine held three writers up for 1.9 ms with blocks of 8 MiB, and for 6.4 ms with 500 small fields, where BP5 without compression took 9.9 and 5.7 ms.
The widest gap was between whole steps and declared blocks: 1.35 times the rank's CPU at 4 KB, which led to the caller building a small ending, and 1.3 to 1.4 times for 2.5 and 8 MB, which has the copy that `step_put` promises.

## Wrong guesses

- That two wake-ups of five were two fifths of the cost. They were a tenth. A switch between two threads of one process finds the caches warm. What costs is each return to a process that others have run after: the profile is flat, and heaviest at the first touch of each structure.
- That malloc's 15% could be had from a better allocator. It is the same first touch.

## What is left

- **STAGED and COMMIT.** One of the three cold returns would go if the uplink could commit by itself. A rank must then be able to take that leave back without the uplink's help, or a paused uplink turns BUSY into IN_DOUBT.
  That needs a word in shared memory, STAGED beside it, and a new model. It was not built.
- **Credit ahead, and the prepare beside the data.** Not built. They save round trips, and by the trial above little CPU.
- **The helpers' work for each record,** which is over half of all CPU at 256 KB. Only units that hold many records would end it.
- **The copy of each chunk.** It keeps a record true to its statistics if the solver writes to its array meanwhile. Whichever pass comes first pays for the cold memory.
