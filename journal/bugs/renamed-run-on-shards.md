# A run that is renamed on shards cannot be read

**Found by** the tester of the core, at ef4b6d2e. Release 0.3.0 has it too.

**How it shows.** A closed run's folder is renamed on every shard. Its files are listed, but reads give `Missing` or `Corrupt`. Renaming it back mends it.
Once, an open run that was renamed so and opened again kept its ledger's members from draining.

**Cause.** A file's shard is the hash of its whole key, which has the run's name. That is a released format.

**Fix.** A new run's files are [placed without its name](../one-layout.md): packs by the hash of their key from the uid on, and the rest on the first shard. Only pointer 0 is looked for on every shard, once a listing has shown it.

**Test.** `test_a_closed_run_can_be_renamed_on_shards`.

**Runs of earlier releases** stay where their hash put them, and report damage under another name. `tidepool restore` renames one, from a folder that has the files of all shards.
Asking every shard for each absent file was rejected: each proof of an absence would then need them all.
