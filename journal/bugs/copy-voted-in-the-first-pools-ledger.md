# A copy of a pool voted in the first pool's ledger

`test_a_started_copy_of_a_running_pool_leaves_its_run_alone` failed once: `open` worked on the copy after one of its helpers had logged the conflict. That looked harmless, a helper whose copy of etcd was late. Sending at once on such a handle showed that it was not: 2 of 12 tries got SAVED.

The copy's etcd has the hint of the run, with the first pool's addresses, and both have one key. So the copy's helpers staged a block, and the first pool's members voted for it. The copy found out what it was only in its handover, some time later.

An epoch names the pool that proposed it, and a copied folder has another name. A helper now asks nothing of an epoch with another name, unless a quorum of its members runs in its own pool. `open` waits for the handover, as it does for a parked ledger.
The name alone would not do: where a pool's name changes one helper at a time, the last handover can bear the old name with new members, and nothing would move that ledger again.

The test pauses the copy's etcd, which holds the window open. Before the change, both of its sends were SAVED.
