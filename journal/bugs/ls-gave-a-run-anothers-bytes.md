# `ls` gave a restored run the bytes of the run that it replaced

**Found by** a tester who followed the recipe for a restore.

**How it shows.** After `restore --from`, the run that had the name is listed as `RUN~UID` with 0 B, and the restored run may have that one's bytes: 765 B for ten steps of 2.3 MB. `usage` and quotas were right.

**Cause.** Where several runs have had a name, a measurement gives the plain name to the first that it finds, and a reader gives it to the present one. `ls` joined the two by name.

**Fix.** It joins them by folder.

**Test.** `test_ls_gives_a_restored_run_and_the_one_it_replaced_their_own_bytes`.
