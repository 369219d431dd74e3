# Room that `rm` freed could go to later steps

**Found** by the project's own test of a full store, which failed in one CI run: the oldest step lacked one block, and nothing was left to delete.

**Cause.** A helper put off later steps' packs only while it had records from before its last failed write. Once it had written those, it wrote whatever came, though the oldest step
still waited for another helper. With a writer that went on sending, later steps filled the store again.

**Fix.** A helper also puts them off for 30 s after any failed write.

**Test.** `test_a_full_store_recovers_as_its_steps_are_deleted`, unchanged. Sixteen at a time, it failed 5 of 48 runs without the fix, and none of 48 with it.

**Cost.** For that time each pack that no assembler awaits takes a question to the ledger, and later steps are not written ahead.
