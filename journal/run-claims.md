# One pool for a run

Two faults were found by reading, and then reproduced with local pools.

- Two pools on one store each kept a ledger for the same run. One acknowledged a block, the other published the step with other
  values, and the result was off by 0.98 with a bound of 0.001.
- After `down`, `up` and one more saved block, `salvage` exited with 0 and called that block missing: only helpers held it.

The cause is the same: nothing in the store said that a ledger had members. Now a pool claims a snapshot before it goes on from it.
That costs a small file each time a run is declared or resumed, and another each time it is parked.

| Considered, and not built | Why not |
|---|---|
| The store, or a run, belongs to one pool for ever | A new pool could carry on a stopped pool's runs, and that should go on working |
| A pool's id is kept in etcd | It would tell copied pool files apart, but a pool that lost etcd's data would be locked out of its own runs |
| A lease in the store | Sends go on while the store is down, so a lease that has run out proves nothing |
| `salvage` asks the pool to flush and report | It would need the pool's key, and the answer would be old at once. `close` does that already |

A snapshot alone does not show that a ledger is parked: a driver writes it before its swap, and may lose to one that installs members.
Hence the second file, which is written after the swap. Closing a parked run claims it too, or a pool could mark as closed a run that
another had resumed.

The opener claims only a new run, and merely checks a parked one. A claim that no handover follows, as when a rank knocks while the pool
stops, would make a current snapshot look superseded.
