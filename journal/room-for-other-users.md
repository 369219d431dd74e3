# Room and time for other users

With cbc8131, a user who wrote without end filled a 48 MiB store and then the staging space, and a second user did not get four small steps saved in 30 s (`tests/usage/test_sharing.py`, three cases of three).

## Room

Equal shares would leave a lone user a fraction. A fixed reserve goes whole to the second user. So a user leaves a tenth, or a quarter of what they have if that is less: 90%, 8%, 1.6% and so on.

- Refusing sends is too late for the store, since gigabytes that are acknowledged still have to go there. The rule applies to packs.
- A look at the free space before a write races with every other pack. So there is a second, between the sync and the rename. Removing a pack after its rename is unsafe: an assembler may have named it.
- A tenth of the file system would be all that is left on one that other data has filled to 90%. The tenth is of stored plus free.
- Repair after a lost helper adds a third or more to the others in a small pool, which covers their last tenth. Users who have little therefore keep it, together, out of the room for repairs.
- The pool's own key is not bound, so a pool without tokens behaves as before. The 24 tests of `test_space.py` and `test_ballast.py` also passed when run once with a token in its place.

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
