# A step that a restored store lacks is answered SAVED

**Found** by reading. A backup took the store's place under running helpers, and `tidepool take-over` was run. A step that had been published after the backup was sent again to the same run. It was answered SAVED, and the store still lacked it. That was seen with declared blocks and with whole steps. If the pool was stopped for the restore, `open` fails and names `tidepool restore`.

**Cause.** The run's ledger still counts the step as published. `recall_digests` compares a resend with the digests that the members remember, and does not ask the store, so that resends are answered while the store is down.

**Not fixed.** Two ways were considered, and neither was built.

- Members forget their digests at a take-over. But a helper learns of one only at its next look at its count, up to 10 s later, and answers as before until then. So `take-over` would also have to wait for every helper.
- Each answer from memory first looks for the step in the store. That look must give up in a slow store, where the wrong answer would then stay.

**Test.** `test_a_step_that_a_restored_store_lacks_is_not_answered_saved` is expected to fail. `test_a_stopped_pool_asks_for_a_restore_of_a_run_that_is_ahead_of_its_store` passes.
