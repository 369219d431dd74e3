# One helper with a copy of the store lost acknowledged blocks

**Found** by an independent test of the operator's tools. A store was moved by copying, and one machine kept the old pool file. Its helper joined, wrote its packs to the old place,
and told the other holders to drop their copies.

**Cause.** Nothing tied a helper to the store of its fellows.

**What failed.** The first fix had the pool's first helper leave a file in the store, which every joiner had to find. A copy that was made while the pool ran had that file too, and an
independent test lost steps that way. Purging the file refused every joiner. No file that is already there can tell a copy from its original.

**Fix.** One helper, the anchor, names itself in etcd. Any other writes a new file in each part of its store, and the anchor or a helper that has done the same must find it. The joiner writes
and the fellow reads, so a mirror that follows the store fails too. Until then every call of the store fails as in an outage, which all parts of a helper already survive. So a helper
that cannot be checked yet may join, hold blocks and vote. It does so only if its fellows cannot write either, or do not answer: at first two helpers without the mount joined, and an independent test saw them stop all publishing. If it turns out to have another store, it drains and exits with the cause.

A helper becomes the anchor when no proved one has a lease or answers, or when the only one cannot check a file for 5 s. All others then prove their store again, so two stores are never in use together.
If they turn out to have another store and are the larger group, they take the anchor back: at first one helper with a copy could oust a paused pool. If the wrong helper starts first, the right ones refuse.

**Tests.** `tests/cli/test_other_stores.py`. The last five fail without the fix.

**Cost.** A join takes a write, a read and a removal in each shard, and one call. After a power loss, helpers that start within 5 s wait that long for the store if two others stay dark.
