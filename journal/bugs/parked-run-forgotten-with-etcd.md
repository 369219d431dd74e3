# A parked run is forgotten if etcd is lost before it has left

This is not fixed. No block is lost.

**Found** by independent tests of the operator's tools and of the record of results.

**How it shows.** A run goes idle, is finished, or its pool stops. etcd is lost before the ledger's last members have published its complete steps. Those steps stay unpublished, a finished run stays open,
and `status` lists no run and says that the pool is healthy. If etcd is lost later, but before the run has left it, only the listing is wrong: a run with a gap is missing from it.
`status --simulation NAME` shows the run, and `tidepool close` or opening the run publishes its steps. So does a writer that is still waiting for them.

**Cause.** Only the entry's `settlers` say that work is left. The members have dropped their copies, so none puts the entry back, and the store gets its note only in `Keeper::leave`.

**What a fix needs.** The members could keep a note of the parking, as in [a failed attempt at another bug](lost-parking-outranks-members.md), until the store has the free mark and the run's note, and a member that finds no entry could make one with itself as the settler.
Writing the run's note at the parking would mend only the listing, and would leave notes on runs that never left. Neither has been tried.

**Tests.** `test_a_parked_run_s_complete_steps_are_published_though_etcd_is_lost` and `test_status_lists_a_stopped_run_with_unpublished_blocks_though_etcd_is_lost` are expected to fail.
`test_its_complete_steps_are_published_once_it_is_opened_or_closed` holds the remedies.
