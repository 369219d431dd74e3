# A run that is renamed on shards cannot be read

**Found by** the tester of the core, at ef4b6d2e. Release 0.3.0 has it too.

**How it shows.** A closed run's folder is renamed on every shard. Its files are listed, but reads give `Missing` or `Corrupt`. Renaming it back mends it.
Once, an open run that was renamed so and opened again kept its ledger's members from draining.

**Cause.** A file's shard is the hash of its whole key, which has the run's name. That is a released format.

**Not fixed, and no fix was tried.** Readers could ask the other shards for a file that its own lacks. Helpers and deletion would have to do the same, and each
proof that a file is absent would then need every shard.

**Test.** `test_a_closed_run_can_be_renamed_on_shards` is expected to fail.
