# A run with a living writer was parked as idle after a restart

**Found** by an independent test of the readers. Within 2 s of a restart of all helpers, `follow(until_idle=True)` ended although the writer lived.

**Cause.** A ledger that was read back from disk counted as never wanted, so a move that failed once was turned into parking.

**Fix.** It counts as wanted from the restart on, which gives writers the idle time to show life.

**Test.** `MembersTest.ALedgerFromTheDiskIsNotIdleAtOnce`, which fails with the fix taken out.

**Cost.** After a restart, a dead writer's run is idle a minute later.
