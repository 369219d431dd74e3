# Managing a pool's processes

All figures are single runs on a 32-core AMD EPYC VM that was compiling at the same time (load average 50 to 190). The
times are therefore rough; the counts of expired leases are the firmer evidence.

## Knowing which process is ours

`up` must resume after a hard kill or a reboot, when a remembered pid may belong to anything. Pid files, with or without
the start time, were rejected: a crash between the fork and the write leaves a process that nobody knows. Instead each
process holds a POSIX record lock in its folder. `F_GETLK` names the holder, which `flock` cannot, and the lock survives
`exec`, so it works for etcd too. The launcher takes it before `exec`, so "started but not yet locked" is never seen.

One gap remained: a killed process keeps its lock while the kernel frees its memory. A holder with SIGKILL pending is now
waited for.

A helper is not the child of the command that later drains it, so its exit status is out of reach. It writes `drained`
in its folder instead, and only that lets the folder be deleted.

## Ports

Port 0 would give ports from the range of outgoing connections, where any rank may take a dead helper's port. So ports
are drawn from 10,000 to 32,767, and remembered even for helpers that have drained. etcd records its members' peer URLs
for good, and changing one needs a quorum, which is just what is missing after a kill. Peers therefore use Unix sockets.

## 64 to 1,024 helpers and back

The first guess was that forks and syncs would set the pace. They did not: 960 launches took 7 s. Every helper watches
etcd through its JSON gateway, so N joins cost about N² messages. Once etcd falls behind, leases expire, and each expiry
is another change for everyone.

| Version | 64 to 1,024 | Back to 64 | Leases expired |
|---|---|---|---|
| All at once, a session for each helper (9ad1944) | 99 s | 87 of 960 after 100 s | 269 |
| A window of 16,384 / N helpers, each counted for at most 1 s (3e224c1) | not done after 70 s | 68 s | 1,118 |
| The window, counted for up to 15 s (3 s when draining), etcd's warnings off, and one session for all (efcd531) | 23 s | 26 s | 0 |

The window alone was enough for 512 helpers (9.8 s and 7.6 s, no expiry), but not for 1,024. During that run `top` showed
etcd with 2.5 cores while everything waited for it. Linux's autogroup scheduler shares the cores equally between
sessions, and `setsid` for each helper had made etcd one of 1,025. The same would have starved a load generator. The
last row changes three things together, so their shares of the gain are not known. The second and third rows also have a
more patient etcd client (b81f8cb).

etcd 3.4 also logs a warning for every gateway request that comes with a client certificate: 2.8 MB in two minutes.

The square is still there: the last run cost etcd 262 CPU-seconds. Removing it means that fewer helpers watch etcd and pass
the view on, or that they watch through gRPC. [membership-at-scale.md](membership-at-scale.md) did the first.

## The allocator

Four helpers took 128 blocks of 8 MiB, twice with each setting.

| | Page faults, all helpers | CPU-seconds | Largest peak RSS |
|---|---|---|---|
| glibc's defaults | 52,160 and 48,382 | 1.49 and 1.60 | 39 MiB |
| One arena, mmap threshold 32 MiB, trim threshold 64 MiB | 22,277 and 24,290 | 1.52 and 1.53 | 43 MiB |

The settings halve the faults for 4 MiB more. The CPU time did not differ measurably in these runs. They are kept because
the cost of a first touch varies widely on virtual machines.

## Paused helpers

`scale` leaves a paused helper alone if it stays, and counts it: a replacement would make the pool too large once it
wakes. One that has to leave gets SIGCONT with its SIGTERM, since otherwise `scale` could never finish.

## A deleted folder

Processes are known by the locks in their folders, so after `rm -rf` of a pool its helpers ran on and `down` could not
find them. etcd ended by itself within a minute.

| Option | Why not |
|---|---|
| A list of pids outside the folder | A second place to clean, and pids are reused. |
| A supervising process | One more process to keep alive, for a rare slip. |
| Drain when the folder goes | `rm -rf pool; tidepool up pool` would have the old helpers write into the new store. |
| inotify | A user gets 128 instances by default, and a pool may have 4,096 helpers. |

Chosen: each of Tidepool's processes looks once a second whether its lock and the pool's have been unlinked. The first to
notice kills all that hold a deleted lock of that folder, which `/proc` shows. `down` and `up` do the same.
