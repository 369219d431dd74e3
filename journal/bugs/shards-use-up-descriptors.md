# Shards use up a helper's descriptors

**Found by** the tester of outside services.

**How it shows.** With 32 shards and a hard limit of 4,096 open files, helpers have none left after about 115 small runs. They then take no
connection and cannot use the store, and do not recover when idle.

**Cause.** Each shard keeps up to 256 folders open (`common/store/durable_folders.cpp`), and drops them only when its own cache is full.
`/proc` confirms it.

**Not fixed.** No fix has been tried.

**Test.** `test_a_helper_on_many_shards_keeps_within_the_descriptors_that_it_reserves` in `tests/open_bugs/test_resources.py` is expected to
fail.
