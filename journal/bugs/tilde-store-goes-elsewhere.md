# A store under `~` is made in a folder of that name

**Found by** the tester of the operator's tools.

**How it shows.** `up --store '~/results'` exits with 0, and the pool's store is `$PWD/~/results` for good.

**Cause.** `absolute_store` (`common/pool/pool_file.cpp`) takes any text without `://` for a path, and a new store is made with all its
parents.

**Fix.** A store or shard that begins with `~` is refused. Expanding it would give each account that reads the pool file another store.

**Test.** `test_a_store_under_a_tilde_is_in_the_home_folder_or_refused`.
