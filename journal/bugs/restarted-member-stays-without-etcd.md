# Without etcd, a member that restarts is not replaced

**Found by** the tester of the ledger.

**How it shows.** While etcd is down, a member is killed and started again at its address, where it waits for etcd. The ledger never moves.
After a second member's crash the run is BUSY until etcd is back.

**Cause.** By reading: `helper/core/fellow_watch.cpp` takes a member for gone only after two closed links in a row, and the new process
resets that count.

**Fix.** On each new link a member asks which incarnation is there.

**Test.** `test_a_member_that_restarts_while_etcd_is_down_is_replaced` in `tests/faults/test_recovery.py`.

**Cost.** One message for each link between members.
