# Migrating ledgers offline

**Problem.** Helpers merged an earlier release's copies of a ledger while they served, in 716 lines that the handover, the witness and the opener all called. What they found depended on
which helpers had started. An expected failure showed the cost: with etcd lost and the former members up first, a saved block was saved again with other values. Epochs change the
journal's format again, and would have added a third set of such rules.

| Option | Outcome |
|---|---|
| Keep merging in the helpers | No helper can know that it has heard of every copy |
| Ask for a clean stop under the old release | Still the easiest way, and it needs no tool. It is no answer once that release is uninstalled |
| Write only a parked snapshot to the store | The folders could be read-only copies. But parked means that complete steps are published and records stored, and nobody would do either until the run was opened |
| Write a sealed epoch into three journals | Chosen. The helpers then do what they do after any restart. A run with no unpublished vote is simply parked |

**What makes it safe.** A helper refuses a folder that has an old entry, unless that helper had drained. So nothing votes before all the folders that exist have been read, or left out by the operator.
A folder that turns up later is refused by name if it has votes for unpublished steps, since each run notes whose folders were read.

**Crashes.** The order is: the new journals, the run's link in the store, the removal of old segments, and last etcd's old keys. The epoch's number and id follow from what was read, so a repeat appends the same entries.
A run that has a link is left alone. Releasing the old entries was no option, because released entries come back. A journal never appends to a segment that it has recovered, so whole files are deleted instead.

**Two sets of rules.** cbc8131 wrote generations and marked the winners, so the last winner is the ledger. The two releases before it wrote neither, and their rules of order moved here unchanged, with their tests.
Copies of the first release are now merged even if etcd is lost, where helpers used to drop them.

**Records need no migration.** An id without a uid gets one from its name. So two runs of one name that were both declared by earlier releases share a uid. Their votes are told apart by the declaration's sequence
number, and a record counts only if it has a decided digest.

**A wrong turn.** The helper first checked its folder with the call that operators' commands use, which opens and closes the lock file. Closing any descriptor of a file ends the process's POSIX locks on it, so a local
`up` saw the helper as stopped and started it twice. The check now runs under the claim of the folder.

**Old pools on the same store.** An independent test had a pool of cbc8131 open a run that this release was serving, and publish over a saved block: it knows no epochs, and nothing claimed the run any more.
A newer version of the declaration would keep old readers out too. So a run gets one claim before its first epoch, and snapshots name a pool that no old one is.

**Folders that are left out.** If etcd is lost, the release is one of the first two, and the operator leaves out every folder of the last members, only the store's note of the handover can name them, and `migrate` then asks for their folders. The first release wrote no such note, nor did the second while the store was down. The folders that are given, the store and etcd are then just as if the pool had been killed before that handover, so no rule can tell. The other folders are refused when they return.

A backup of etcd from before that handover looks the same, so a kept etcd proves nothing either. `migrate` therefore refuses every live ledger of those releases until the operator gives `--vouch` or `--without-missing`,
and so says that there are no other folders or that they are given up. The test is `test_a_ledger_that_may_have_moved_unseen_is_not_migrated_on_a_guess`.
Closing such runs instead would keep any job from overwriting a saved block. But it would end every run of every such pool, with its half-built steps, also where the operator has given all the folders.
