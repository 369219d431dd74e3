# One helper with a copy of the store lost acknowledged blocks

**Found** by an independent test of the operator's tools. A store was moved by copying, and one machine kept the old pool file. Its helper joined, wrote its packs to the old place,
and told the other holders to drop their copies.

**Cause.** Nothing tied a helper to the store of its fellows.

**Fix.** An id in the store cannot tell a copy from its original. So the first helper of a pool with no living one leaves a new file in each part of its store, and names it in etcd in the transaction
by which it joins. Every other joiner must read that file, and joins only if the name has not changed. Until it has joined, a helper does no work in the store, not even for the records on its disk.
One that does not find the file for 10 s, which outlasts the leases of a killed pool, exits with the cause. If the wrong helper starts first, the right ones refuse: that loses nothing.

**Test.** The first of `tests/cli/test_other_stores.py`, which fails without the fix.

**Cost.** A join takes one more read of each shard, and needs them all. A helper that restarts while etcd is down keeps its records until etcd is back. Each start of a pool leaves an empty file.
A copy that is made while the pool runs has the file too, and is not caught until the pool has been stopped. An independent test of the fix lost steps that way.
The last test there expects that failure. A joiner would have to show a new file of its own to a living helper.
