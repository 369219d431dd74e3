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

## The wrong guess

Each fix assumed that looking for the marker just before or after a call by path was as good as making the call in the marked folder.
It is not, and each time a narrower race was left. The last was in removals, which could delete a stray file in the bare folder
and leave the store's. A read or a listing that found such a stray returned it, with no race at all.

## One descriptor for each call

The three guards are now one. `StoreRoot` opens the root and looks for the marker through that descriptor, and the call then uses only
paths relative to it. With the store and a folder of strays swapped in a tight loop, 9,822 of 20,000 successful removals had left the
store's file. Now 0 of 5,164 did, and the rest failed as "store down".

System calls for one call of the store, counted with `strace`, with its folders already known:

| | Create | Create in a new folder | List one file | Read or list what is absent | Read | Sync | Remove |
|---|--:|--:|--:|--:|--:|--:|--:|
| Three guards | 16 | 24 | 10 | 7 | 4 | 4 | 2 |
| One descriptor | 11 | 19 | 8 | 7 | 7 | 7 | 5 |

Writes got cheaper. The last three got dearer, because they had checked nothing when they found their file: on tmpfs, on a busy machine,
a small read went from 5.3 to 7.4 microseconds. Keeping the root open between calls would make the check one call instead of three. It
was not built, since an idle reader would then keep a file system from being unmounted.

## Readers

Readers first asked for no marker, so that a copy of one simulation's folder would open, and so a bare mount point listed as an empty
store. Refusing only an empty folder would miss one with `lost+found` or a note in it. So a folder without the marker must hold a run's
declaration, or a shard's marker. The reader remembers the file that it found, and looks for that on each call. A pool with no run yet
has the marker, as has every store that version 0.1.0 made.

A bucket first had no marker, since a missing bucket is an error, but a mistyped prefix listed as empty. It now gets the marker and the same
rule. Version 0.1.0 left nothing at all in a bucket before the first run, so an empty prefix is still taken from a pool file, and so is a
whole empty bucket. Only such a prefix that is typed out is refused, until a newer helper starts or a run is declared.
