# The loop and its links

Receiving raw blocks is the largest cost of a helper that the codec cannot lower, and a process may have 19,000
links. Figures are from `transport_bench 8 1048576 1` on a 32-core AMD EPYC VM that was busy with other work
(load average 70 to 120). Variants ran alternately. The receiver's cost includes one checksum of the payload.

## Waking once a frame

Medians of three runs:

| Variant | GB/s | Receiver, CPU-s/GB | Sender, CPU-s/GB | Receiver's sleeps a frame |
|---|---|---|---|---|
| Read whatever has come | 1.9 | 0.25 | 0.54 | 6.8 |
| **`SO_RCVLOWAT` set to the rest of the payload** | 2.4 | 0.20 | 0.39 | 0.9 |
| The same, with `TCP_NOTSENT_LOWAT` at 256 KiB | 2.2 | 0.20 | 0.44 | 1.1 |

The low-water mark also lets the buffer be allocated only when the whole payload is in the kernel, so one warm
buffer serves many links. The guess that a short send queue would keep data in cache was not borne out. Each
variant is one line: the call of `wake_at` in `link.cpp`, or one more option in `socket.cpp`.

## Pacing

The sender cost twice as much as the receiver. The machine's default congestion control was BBR, which paces
with timers. Medians of four runs:

| On loopback | GB/s | Receiver, CPU-s/GB | Sender, CPU-s/GB |
|---|---|---|---|
| BBR | 2.2 | 0.20 | 0.45 |
| **Reno** | 3.1 | 0.21 | 0.33 |

Reno won three of the four pairs. Any user may choose it, so loopback links do (6efffa8). Links between machines
keep the site's choice. A plain-TCP limit that is compared with Tidepool on loopback must use Reno too.

## Asio only reports readiness

A [poller of our own](cost-of-a-message.md) has since taken Asio's place in this design.

With reads inside Asio's handlers, a poll never ends while one link is busy, and nothing says that all ready
sockets were served before a timer: `epoll_wait` returns 128 at a time, and a process can be stopped between the
poll and its look at the clock. So handlers only list the socket. A turn reads the clock, polls until nothing is
left, serves the list, and fires the timers that were due at that reading. Timers are an ordered map that gives
the poll its timeout; a `timerfd` would cost a system call whenever the earliest one changed.

`transport_bench 5000 64 2` gave 240,000 calls a second, and 1.1 KB of heap for each idle end of a link.

## The cap on connections

A count of links would miss files and outgoing links. The kernel hands out the lowest free descriptor, so the
number of an accepted socket is itself a lower bound on those in use, and the cap is a comparison with it.
