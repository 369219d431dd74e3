# A folder of release 0.3.1 takes any copy of its store

**How it shows.** A pool of release 0.3.1 is killed, and upgraded while an older copy is at its store's location. The helpers take a run that the copy lacks for removed, and write its saved blocks to `.removed/` in the copy. The real store lacks them when it is back.
The test is `test_a_folder_of_release_0_3_1_gives_an_older_copy_of_its_store_no_block`.

**Cause.** That release kept no [counts](../counts-in-the-store.md), so its folders know only the store's id and location, and a copy has both. The folder gets a count at its first start under this release, so only that start is exposed.

**Why it is open.** If a run's folder was moved out of the real store after the kill, the helpers find just the same, and must go on.

| Option | What it would do |
|---|---|
| Take only a store that has one of the folder's runs, as for release 0.3.0 | It refuses only a copy that is older than all of them |
| Have every upgrade of a killed pool wait for `take-over` | The operator would run it without a look, since it is always needed |
| Compare each run's ledger with the store, and wait for `take-over` if the store lacks the run or a published step | It would refuse all but a very fresh copy. It is not built |

A pool that has drained before the upgrade holds no blocks, and is not exposed.
