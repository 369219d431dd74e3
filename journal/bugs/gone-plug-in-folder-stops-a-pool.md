# A plug-in folder that has gone stops a local pool

**Found by** the tester of the operator's tools.

**How it shows.** After a kill or a reboot, `up` and `down` fail with "Run with --help for more information". Saved blocks stay in the
helpers' folders, and the option cannot be unset.

**Cause.** By reading: `helper` requires that `--plugin-dir` exists, and `up` quotes only the last line of its log
(`operator/local/local_helpers.cpp`).

**Fix.** A helper starts without the folder, and says so. `up --plugin-dir` still refuses one that is absent.

**Test.** `test_up_starts_without_a_plugin_folder_that_has_gone`.
