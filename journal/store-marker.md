# Telling a folder store from its absence

A folder store can be moved, or its file system unmounted, and a missing folder looks like an empty store. The first guard
([posix-store.md](posix-store.md)) was that a process never remade a root that it had seen. Independent checks
([final-check.md](final-check.md)) then broke it three times over.

| What was found | How often | Change |
|---|---|---|
| A write that raced with a move remade the root, and so did a helper that started while it was away | 36 published steps missing in one run; a lost block in a scripted restart | c7e8255: only `init` and a new pool's `up` make the root, with a marker file that helpers require |
| A listing saw no folder, then saw the marker, and said "empty" | 149 of 283,081 calls, with a move each millisecond | ee9db9e: an absence counts only if seen from the opened folder that has the marker. Then 0 of 663,826 |
| A write landed in a bare mount point that came and went within the call | 764 of 2,408 creates, with swaps in a tight loop | 7144a2f: the folder written to is compared with the store's. Then 0 of 4,001 |

Letting the first helper found the store, and noting that in etcd, was considered and not built: a helper could then not tell a new
store from a missing one while etcd is down. The marker's price is one step by hand after `init --offline`.

Readers do not require the marker, so that a copy of one simulation's folder opens. One that is opened on a bare mount point therefore
lists nothing.

## The wrong guess

Each fix assumed that looking for the marker just before or after a call by path was as good as making the call in the marked folder.
It is not, and each time a narrower race was left. One still is: with swaps in a tight loop, 24 of 616 removals deleted a stray in the
bare folder and left the store's file. The general cure is to open the marked root once for each call and do everything relative to that
descriptor, which would replace `check_root`, `find` and `is_in_store` in `posix_store.cpp`. It is not built, and the cost of the added
checks to throughput has not been measured.
