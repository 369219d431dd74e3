# A folder that was moved while a step was being published was made again

**Found** by an independent test of the fixes for [removed runs](removed-runs-came-back.md). A run's folder was archived between the assembler's last look at it and the creation of its first manifest. The manifest made the folder anew, which then read as a run that had lost its declaration, and `ls` failed.
In a later step the same leaves a manifest outside the archive.

**Cause.** A write makes the folders that it needs, and the look at the run and the write were two calls.

**Fix.** A store in a folder opens the manifests' folder, checks that the declaration is in that folder's parent, and writes through the same descriptor. So the manifest goes wherever the run has gone, or is not written. A run that has only lost its declaration is still published.

**What lost.** Looking once more before the write, which only shortens the gap. Removing the manifest afterwards: another member may have seen it by then, and dropped the step's votes.

**Test.** `tests/faults/test_moved_in_publishing.py`. Its first test failed in 4 runs of 4 without the fix.

**Cost.** One `stat` for each step.

**Later.** In S3 and in shards no check can be atomic with a move, and up to eight manifests stayed behind. The assembler now looks afterwards. It copies such a manifest aside before it removes it, and it comes back with the folder: `test_a_run_that_is_moved_in_a_bucket_while_a_step_is_published_leaves_no_manifest`. [A held folder](../run-folder.md) has replaced the look at the parent.
