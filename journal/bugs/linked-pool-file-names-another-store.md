# A link to a pool file names another store

**Found by** the tester of the operator's tools.

**How it shows.** Writing and `status` work through the link, but `ls` fails, and `token` exits with 0 and writes a token that can never
read.

**Cause.** By reading: `read_pool_file` (`common/pool/pool_file.cpp`) resolves a relative store against the link's folder.

**Fix.** Relative paths count from the folder of the file that the link leads to.

**Test.** `test_a_token_that_is_issued_through_a_link_names_the_pools_store`.
