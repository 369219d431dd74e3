# Runs on several machines

[admission.md](admission.md) tells what these runs broke and how it was mended, and `docs/scale.md` has the hardware and the figures. This page
has the rest.

## Faults, with real power loss

One run on the 20 VMs, shortly before 1b1cc65: 16,000 ranks of 1 MiB, eight steps 12 s apart, with 5% of refused blocks retried with other
bytes and 2% of saves resent. Helpers' folders and etcd's data lost their unsynced writes at each power loss. The store's did not.

| Step | Fault | Worst stall, s | IN_DOUBT |
|--:|---|--:|--:|
| 0 | None | 10.8 | 32 |
| 1 | One machine (8 helpers) cut off for 10 s | 16.9 | 51 |
| 2 | None | 6.0 | 2 |
| 3 | Power loss on one machine, back after 3 s | 9.3 | 63 |
| 4 | Power loss on every helper machine and on etcd, back after 4 s | 21.1 | 2,357 |
| 5 | None | 9.1 | 7 |
| 6 | None | 20.4 | 182 |
| 7 | One machine destroyed | 16.5 | 62 |

All 128,000 blocks were saved and all 320 steps published in order. Every cell was within its bound, no refused bytes appeared, and no
answer took over 1.93 s. IN_DOUBT in steps with no fault broke P4. That was the slowest sender taking every grant, which 6b0815b mended: the
same load without faults then had none. The run with faults was not repeated at this size.

## What was planned and not run

The full volume needs about 135 such VMs: 64 for 512 helpers, 44 for the ranks and 24 for the store. Clusters of 135, 75, 47 and then 20 VMs could
not be had when the code was ready for them. So these remain open: the swings of 64, 256, 512 and 64 helpers under load, 640 GB bursts with either
encoding, and throughput for each helper at 512 against 64.

## Seen and left

- **etcd's work in a resize grows with the square of the pool**, since every helper watches every key. 448 joins cost 24 CPU-s and 448 drains 18.
  Relaying the watch through a few helpers would remove that. [membership-at-scale.md](membership-at-scale.md) has since done so.
- **A new helper took up to 7.6 s to serve** when 448 started at once, against a target of 2 s, for the same reason.
- **MinIO spent 7.7 CPU-s for each GB stored**, which is 1.0 for each raw GB and less than the helpers' 1.4 on these VMs. Size the store's cores too.
