# A local pool started no helper once the program's file had been replaced

**Found** by an independent test of the operator's tools. After a reinstall, a pool that followed its load could neither grow nor restart a dead helper.

**Cause.** It ran the path that `/proc/self/exe` names, which then ends in ` (deleted)`. Starting the autoscaler, and the uplinks of `generate`, had the same fault.

**Fix.** `own_program` gives the link itself if the file is gone, so a child runs the same version as its parent. A helper that restarts uses it too. The plug-in host is looked up by the folder alone, which was not affected.

**Test.** `test_a_local_pool_starts_helpers_after_its_program_has_been_replaced`.

**Cost.** `ps` shows such a helper under the name `exe`.
