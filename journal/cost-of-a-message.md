# The cost of a small message

80,000 ranks of 4 KB on 512 helpers saturate one 32-core machine. The profile is flat: `sendmsg` 18%,
`malloc` and `free` 15 to 18%, `epoll_ctl` 5% and `epoll_wait` 5%. We kept our own poller, and glibc's allocator.

Figures are microseconds of CPU for each saved block, from `/proc`, with 256 helpers and 40 simulations of
`generate --block 8x8x16` on a 32-core virtual machine, leaving out the first step. Variants took turns, three runs
each. The host was shared, and system time moved by more than any variant moved it, so user time is the better guide.

## Six variants

40,000 ranks, two steps 4 s apart. The last four rows are on top of the poller.

| | Helpers, user | Ranks, user | All, with system time | A helper's mean peak, MB |
|---|---|---|---|---|
| Asio | 261, 247, 340 | 91, 103, 163 | 703, 772, 1460 | 27 |
| **Own poller** (d2c884c) | 228, 233, 263 | 85, 94, 105 | 657, 764, 871 | 27 |
| Fewer allocations | 240, 245, 236 | 95, 91, 97 | 761, 774, 801 | 27 |
| No fast bins (`M_MXFAST` 0) | 240, 254, 236 | 93, 110, 98 | 766, 929, 801 | 27 |
| mimalloc 2.0.9, preloaded | 196, 198, 200 | 80, 82, 84 | 685, 746, 730 | 38 |
| jemalloc 5.3, preloaded | 198, 195, 207 | 83, 85, 94 | 709, 698, 858 | 29 |

The host disturbed Asio's third run badly. In the other two rounds the poller saved 6 to 13% of user time, and 1 and
7% in all: less than the profile had suggested.

Asio re-armed a socket for every wait, and a waking took two or three `epoll_wait`s. The poller is level-triggered,
keeps a subscription until an event comes that nobody awaits, and has room for every descriptor in one call. A turn
still reads the clock before it polls, so answers still come before timers. The same commit wakes the loop outside its
lock and keeps the memory of its work lists; those were not measured apart.

"Fewer allocations" reserved 120 bytes for serialising and four pieces in an outbox, and put a received buffer and its
count in one allocation. It showed no gain. Pooling `Inbox`'s list, `Rpc`'s maps and MessagePack's zone was not tried.

## Why not another allocator

Preloaded with their defaults, one run each of `./run bench peak` gave 5.28 GB/s with glibc, 4.82 with mimalloc
and 4.68 with jemalloc. So jemalloc was linked in and told to keep large buffers in one heap (2c7eac5). With 30,000
ranks and three steps 3 s apart:

| | glibc | jemalloc |
|---|---|---|
| CPU for each block | 669, 692, 724 | 618, 683, 616 |
| `peak`, GB/s | 6.10, 5.26, 4.56 | 5.24, 4.53, 4.64 |
| `peak`, largest helper, MB | 131, 128, 167 | 185, 186, 188 |
| `overload`, GB/s | 5.66, 4.65, 5.07 | 5.43, 5.17, 5.08 |
| An idle helper's own memory, MB | 2.7 | 3.1 |

It saves about a tenth on small blocks. But it lost two of three pairs at peak, and a helper that has it does not start
under libfaketime, which the test of clock jumps needs. mimalloc was not tuned, and may be worth another look.

An `operator new` that keeps 64 KiB of each small size for each thread, over `malloc` (2647120), cost 1366, 1169 and
856 against 745, 1187 and 733. The host disturbed four of those six runs, so this shows no gain and proves no loss.
