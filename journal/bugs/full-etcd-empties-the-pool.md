# A full etcd empties the pool

**Found by** the tester of the operator's tools.

**How it shows.** With its space alarm on, etcd stalls for 7 s, and all leases lapse. The helpers then stay silent in the view, so a new
connection gets BUSY, also for a live run. With etcd simply dead it would work.

**Cause.** `helper/etcd/lease_holder.cpp` can get no new lease. The directory takes a missing lease for silence, although the helper answers
and etcd is known to refuse writes.

**Not fixed.** No fix has been tried.

**Test.** `test_new_connections_send_after_a_full_etcd_has_let_the_leases_lapse` in `tests/open_bugs/test_one_fault.py` is expected to fail.
