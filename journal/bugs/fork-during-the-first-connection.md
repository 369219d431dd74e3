# A child hung if it was forked during the first connection

**Found by** an independent test of the clients, in about 3 of 100 such forks.

**Cause.** Five statics, and the fork handlers that guard them, were set up on first use. A fork by another thread in the midst of that left the child with a lock that nobody would free.

**Fix.** They are set up when the library loads. The statics that are left take a few instructions each.

**Test.** `tests/client/forking_rank.cpp` forks at 200 moments, and hangs without the fix.

**Cost.** Loading the library reads a few random bytes.
