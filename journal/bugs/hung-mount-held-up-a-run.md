# One helper's hung mount held up a run

**Found** by `test_own_mount_of_the_store[assembler-hung]`, which failed once. A step waited for over 60 s: "no copy is in the store, and these helpers cannot flush: h5". So the block's other holder had answered, and without the block.

**Cause.** A holder may leave its copy to a helper that no vote names, as it does with a surplus copy of a block that was sent twice. The assembler asked every helper only if a holder had *gone*. With one holder slow and the other merely relieved, it asked nobody else. The heir trusts a packer that says it is still packing for 100 s.
The failed run's logs do not show which way that copy went. The cause was found by reading. The first guess at the source of the surplus, hedges and repairs after short pauses, did not stop a run in some hundreds of seeds: such copies are soon written. With blocks that are sent twice, as that test's ranks do, the second seed stopped.

**Fix.** Every helper is asked unless all of the block's holders are slow.

**Tests.** `AskingHolders.TheHeirsOfAHolderThatStaysAreFoundIfItsPartnerCannotWrite`. `simulate --ill-shards` now hangs one helper's mount under ranks that send twice, and has the old rule as a planted bug.
