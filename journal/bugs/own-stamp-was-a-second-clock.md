# A date that this machine stamped was taken for the store's clock

**Found** from Lustre's source, and shown on a mock of it. `tidepool upkeep` on a machine that was a year ahead deleted a run that was seconds old.

**Cause.** A lone clock was checked against the date of a folder that it touched. An NFS server stamps that itself. Lustre and a local disk take it from the client, so one clock counted twice.

**Fix.** The date counts on NFS, or if it differs from this machine's clock. The command asks the pool's seeds for the time. On a shared file system a lone clock expires nothing by age, unless the pool is a local one, whose steps that clock has dated. A pool believes no jump that a second clock has not borne out.

**Tests.** `test_a_date_that_the_commands_own_clock_stamped_is_no_evidence` and `test_nor_does_it_bear_out_a_jump_of_a_pools_only_clock`.

**Cost.** After a right jump of a local pool's clock, as when a laptop wakes, its steps expire that much later until the pool restarts.

**Left.** Where there is only one machine, and its clock is wrong as the pool or the command starts, steps expire early. `test_a_local_pool_that_starts_with_a_wrong_clock_keeps_fresh_steps` is expected to fail.
Within one boot that has a fix: a step that notes its machine's boot id and uptime has an age that no time of day bears on. After a reboot, a clock that is a year ahead looks the same as a machine that was off for a year.
