# A date that this machine stamped was taken for the store's clock

**Found** from Lustre's source, and shown on a mock of it. `tidepool upkeep` on a machine that was a year ahead deleted a run that was seconds old.

**Cause.** A lone clock was checked against the date of a folder that it touched. An NFS server stamps that itself. Lustre and a local disk take it from the client, so one clock counted twice.

**Fix.** The date counts on NFS, or if it differs from this machine's clock. The command asks the pool's seeds for the time. On a shared file system a lone clock expires nothing by age, unless the pool is a local one, whose steps that clock has dated. A pool believes no jump that a second clock has not borne out.

**Tests.** `test_a_date_that_the_commands_own_clock_stamped_is_no_evidence` and `test_the_commands_own_date_does_not_bear_out_a_jump_of_a_pools_only_clock`.

**Cost.** After a right jump of a local pool's clock, as when a laptop wakes, its steps expire that much later until the pool restarts.

**A clock that was wrong from the start** still expired steps early, where there was only one machine. That seemed to have no fix, since a clock that is a year ahead looks like a year that has passed. But uptime measures time whatever the clock says, and a step may expire late.

So `.pools/clock` keeps the machine's last reading of its boot id, uptime and date. Where the date has advanced by more than the uptime shows, that gap counts for no earlier step's age. The time between two boots counts only if the kernel was synchronised with a time server before it and after it.
Noting the uptime in each manifest was weighed: it changes a format, and tells nothing after a reboot.

The cost is that on a machine with no time server, steps do not age while it is off, and those from before the first reading age from then. The tests are `test_a_local_pool_that_starts_with_a_wrong_clock_keeps_fresh_steps` and `tests/upkeep/lone_clock_test.cpp`.
