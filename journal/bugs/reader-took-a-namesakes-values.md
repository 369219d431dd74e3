# An open run or dataset gave the values of the next run of its name

**Found** by the tester of windows and deletion. Pressures came out as kelvin.

**Cause.** Readers read manifests by path, and datasets and pickles reopened their runs by name.

**Fix.** A `Run` reads through its `RunFolder`. A manifest names its run's uid, which spares the look at the declaration. Datasets and pickles keep the uid.

**Test.** `test_readers_of_a_removed_run_get_nothing_of_the_next` in `tests/cli/test_reused_names.py`.

**Cost.** One more request for a single step, and 13 to 15 for an export of 65 steps. Without the uid in the manifest that export took 356 requests instead of about 210, as runs of earlier releases now do. The two tests that count requests now count these looks apart.
