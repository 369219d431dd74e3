# Room and time for other users

With cbc8131, a user who wrote without end filled a 48 MiB store and then the staging space, and a second user did not get four small steps saved in 30 s (`tests/usage/test_sharing.py`, three cases of three).

## Room

Equal shares would leave a lone user a fraction. A fixed reserve goes whole to the second user. So a user leaves a tenth, or a quarter of what they have if that is less: 90%, 8%, 1.6% and so on.

- Refusing sends is too late for the store, since gigabytes that are acknowledged still have to go there. The rule applies to packs.
- A look at the free space before a write races with every other pack. So there is a second, between the sync and the rename. Removing a pack after its rename is unsafe: an assembler may have named it.
- A tenth of the file system would be all that is left on one that other data has filled to 90%. The tenth is of stored plus free.
- Repair after a lost helper adds a third or more to the others in a small pool, which covers their last tenth. Users who have little therefore keep it, together, out of the room for repairs.
- The pool's own key is not bound, so a pool without tokens behaves as before. The 24 tests of `test_space.py` and `test_ballast.py` also passed when run once with a token in its place.

### A job that never ended

A `keep_last` job beside a user at the last room was once seen not to end in 60 s. With a first user who sends as fast as she can, the second stalled in every run. There were three causes, each hidden by the one before.

1. **The first user took the last tenth.** What she had to leave was a quarter of her bytes so far, as each helper had last heard. She filled 48 MiB in 0.4 s, and one helper went on packing with an old figure: 0.1 MB stayed free in three runs of three.
   Having helpers also report by what they store brought that to 5.4 MB. The next fix made it needless, and it was dropped.
2. **The second user's waiting blocks counted against him.** His figure included what helpers held, so with 2.6 MB stored he could not write 0.5 MB into 2.2 MB of room. His steps did not publish, so none expired.
   Both come from using bytes so far. A user's own bytes plus the free ones do not change as they write or delete, and leaving a quarter of one's own is leaving a fifth of that sum. So that is now the figure, and an old one is only ever too high.
3. **Later steps took his part.** One run in five still stuck, and in another a pack three steps ahead lay in the store. Ballast makes room for a next step on the disk, but not within its owner's part.
   Now only a next step is written into the last tenth. That also stops the first user's retries from growing ballast there.

The test then passed nine times of nine. The cost is that a run in the last tenth may publish only a few steps a second, since a pack that is put off rests for 0.5 s.

### A disk that is smaller than the limit

Taking a helper's bytes plus the disk's free ones as its limit was the obvious fix. It failed the test, in which three helpers share a disk: the last tenth of a third was less than one small step, while the room for repairs lay unused.
So on the disk each user is judged by their own bytes alone, and leaves a quarter of those and their share for repairs. Three users then get 70%, 21% and 6% in a large pool.

If the store is on that disk too, a user's staged bytes stay near zero, and the helpers' reserve of 256 MiB or an eighth is met before the store's tenth, unless that is larger. A user who has little now gets past that reserve by [the lane for next steps](next-step-gets-in.md) (`test_room_is_kept_on_a_small_disk_that_the_store_shares`).

### A bucket

S3 has no request for a bucket's size or quota. The first fact is a refused write, and by then the room holds one user's acknowledged results, which the pool may not delete. Ceph and MinIO tell quotas through administrative interfaces, which need other rights.
The only way left is to hold the room with ballast: a further ninth of all that is written and stored, on every bucket, though most have no limit. A quota costs nothing, so this stays a limit (`test_room_is_kept_in_a_bucket`).

## Time

Equal shares of bytes for users would lose what [whole steps first](whom-to-serve-first.md) gained. Weighting a run by its user's number of runs depends on the order of arrival, so helpers would disagree.
Instead the same queue is used twice: among users, the packet is the step that is first among that user's runs.

Measured in the seeded simulation with a plot made for it: seven helpers, and twelve runs of 64 ranks that are due together. The figure is the mean time until a step's last piece is synced, over two or three seeds.

| | 1 MB blocks, disks of 80 MB/s | 160 KB blocks, disks of 12 MB/s |
|---|--:|--:|
| One run alone | 0.20 s | 0.28 s |
| Beside eleven of another user, by runs | 2.26 s | 3.10 s |
| By users | 0.83 s | 3.23 s |
| And an overtaken user may pass a full window | 0.50 s | 1.61 s |
| Twelve users, mean of all, before | 2.04 s | 3.24 s |
| Twelve users, after | 2.03 s | 3.33 s |

I had expected the queue to be enough. But a helper whose disk is far behind refuses at once, so there is no queue, and credit goes to whoever asks most often. Letting a user pass once a later turn than theirs has been served halves the wait there. It is still three times a fair half.

With real processes (`./run bench users`, five helpers on one core and the ranks on two, on a loaded machine; one or two runs each, before the last change), the helpers' queue was not the limit, and nothing was gained:

| Added to the modest user's stall, worst step | cbc8131 | By users |
|---|--:|--:|
| 16 endless jobs, a helper paused | 0.21 s | 0.28 s |
| 16 jobs that helpers compress | 0.17, 0.19 s | 0.21, 0.22 s |
| One job, and one link of 400 Mbit/s for all | 0.49, 0.42 s | 0.45, 0.52 s |
| 16 jobs on that link | 1.45 s | 1.39 s |

The last row misses the target of 0.5 s. Each job has an uplink, and each uplink gets an equal share of a full link. Helpers cannot mend that, since in a large pool two runs use different ones. A user's uplinks on a machine would have to share one window.

### The roofline of a shared link

The modest user's step is 3.5 MB on the wire. At half of 400 Mbit/s that takes 0.14 s. With a seventeenth it takes 1.2 s, which is what is seen. Counted in blocks, one job beside 16 with as many ranks got 7% to 17% in ten runs, and 68% beside one (`tests/usage/test_shared_link.py`).

A link with one queue is shared by bytes in flight, so I expected that a larger window for the user with fewer jobs would restore the half. A trial gave that user's window a larger floor, by hand. These are the stalls of four steps, on a busy machine:

| Endless jobs | Floor as it is | 16 times | 64 times |
|---|--:|--:|--:|
| None | 0.03 to 0.04 s | | |
| 1 | 0.32 to 0.50 s | 0.33 to 0.47 s | |
| 16, two runs but for the last column | 0.86 to 1.78 s | 0.71 to 1.04 s | 0.63 to 1.13 s |

So even with perfect knowledge of who else is on the machine, pushing harder misses the target, and it was not built. The rival keeps up to 60 ms queued on the link. Each offer, grant, receipt, commit and vote crosses that queue, the more so here, where helpers are behind the same cap.
The rival must therefore send less. Credit cannot make it, for the reason above and since it would hedge to other helpers. Uplinks of different accounts could yield to each other, but any local process could then slow every job by claiming a burst.
The machine's kernel knows each packet's account, and a fair queue keyed on it should give the roofline. This kernel had none, so that is untested.
