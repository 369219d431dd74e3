# Shards use up a helper's descriptors

**Found by** the tester of outside services.

**How it shows.** With 32 shards and a hard limit of 4,096 open files, helpers have none left after about 115 small runs. They then take no
connection and cannot use the store, and do not recover when idle.

**Cause.** Each shard keeps up to 256 folders open (`common/store/durable_folders.cpp`), and drops them only when its own cache is full.
`/proc` confirms it.

**Fix.** The folder stores of a process share 512 open folders.

**Test.** `test_a_helper_on_many_shards_keeps_within_the_descriptors_that_it_reserves` in `tests/store/test_many_shards.py`.

**Cost.** With over two shards, each remembers fewer folders, and so syncs a folder's ancestors more often.
