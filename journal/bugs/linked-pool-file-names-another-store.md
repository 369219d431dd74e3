# A link to a pool file names another store

**Found by** the tester of the operator's tools.

**How it shows.** Writing and `status` work through the link, but `ls` fails, and `token` exits with 0 and writes a token that can never
read.

**Cause.** By reading: `read_pool_file` (`common/pool/pool_file.cpp`) resolves a relative store against the link's folder.

**Not fixed.** No fix has been tried.

**Test.** `test_a_token_that_is_issued_through_a_link_names_the_pools_store` in `tests/open_bugs/test_setting_up.py` is expected to fail.
