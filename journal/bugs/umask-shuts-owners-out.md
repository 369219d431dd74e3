# A strict umask shuts owners out

**Found by** the tester of installing and deploying.

**How it shows.** With umask 027, the shards' markers and `.users/USER/quota` are closed to users. An owner then cannot read any result, and
`quota` and `usage` fail.

**Cause.** Only a simulation's folder gets a default access list (`common/store/posix_access.cpp`). The store's own files keep the caller's
umask.

**Fix.** The store's own files and folders, but for `.removed`, are made readable by all who can enter the store.

**Test.** `test_an_owner_reads_shards_that_were_made_with_a_strict_umask`.

**Cost.** Files that were made closed before stay so until `chmod`.
