# A woken member wedges a restored run

**Found by** the tester of the fixes for restores. A member was paused while it recorded a parking. The run left `status` and was restored in place. The member woke, and wrote link 4 into a folder that has links 1 and 2, and no snapshot 4.
`open` works, and every send is BUSY, also after a restart of the pool. A hung mount of the store can do the same. Once in about 150 random stories, a paused driver's opening landed there instead. It is older than [those fixes](restored-run-was-refused.md).

**Cause,** from reading the code. `record_link` asks whose folder it is before it holds that folder. The check at the write goes by the opening in the helper's directory, and there is none once the run has left. `create_epoch` relies on the same check.

**Fix.** Links are decided and recorded in [a chain that no restore rewinds](../chain-apart-from-the-folder.md). The folder gets only copies, and a restored run has another uid and another chain.

**Tests.** `Chain.EveryEarlierBackupIsReadOnlyAndTheLastFolderGoesOn`, `Chain.ALateDriverOpensNoNumberTwice`, and `simulate --histories`.
