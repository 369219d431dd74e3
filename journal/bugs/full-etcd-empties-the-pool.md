# A full etcd empties the pool

**Found by** the tester of the operator's tools.

**How it shows.** With its space alarm on, etcd stalls for 7 s, and all leases lapse. The helpers then stay silent in the view, so a new
connection gets BUSY, also for a live run. With etcd simply dead it would work.

**Cause.** `helper/etcd/lease_holder.cpp` can get no new lease. The directory takes a missing lease for silence, although the helper answers
and etcd is known to refuse writes.

**Fix.** A helper that has lost its own lease, and sees too few that have one, gives senders the silent helpers too. Connections that had a view already kept it then.

**Test.** `test_new_connections_send_after_a_full_etcd_has_let_the_leases_lapse` in `tests/faults/test_recovery.py`.

**Cost.** Such a view may name dead helpers, as any stale one does.
