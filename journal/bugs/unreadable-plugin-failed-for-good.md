# One helper's bad mount marked a sound plug-in as failed

**Found** by an independent test of stored results. The mount with the plug-ins gave EIO on one of five helpers, and 3 and 9 of 40 steps were published with `cannot be loaded`, for good.

**Cause.** Every failure that the plug-in's process reported counted against the plug-in. Only a process that could not start, or was killed from outside, was tried elsewhere.

**Fix.** After a failure the helper reads the plug-in's file. If it cannot, or the loader met EIO, the failure is an interruption, and the share or the merge goes to another helper. So does a plug-in folder that is empty or gone, as an unmounted one is.

**Test.** `OneThatThisMachineCannotReadIsLeftToAnother`.

**Cost.** If no helper can read the plug-in, each step takes four attempts, about 2 s, before it is published with the failure. That is why a plug-in that is merely absent from a folder with others, as after a typing error, still fails at once.

## A mount that hangs

That counted against the plug-in's time limit: with one such helper of three, 3 of 8 steps were published with `ran past its time limit`, after 51 s. The helper's own look at the file could also hang for ever.

**Fix.** Only the plug-in's process touches the file. It reads it through first, and says so. Until then a timeout is an interruption, and a share counts as late, so another helper joins in after a second.
This replaces the helper's reading after a failure. All eight steps then had their result, after 20 s.

**Test.** The same one, and `test_the_others_run_a_plugin_that_the_assembler_hangs_in_reading`.

**What is left.** If the assembler has the hung mount, each pass waits a second before another helper joins in. The merge [goes to that helper too](../one-build-of-a-plug-in.md), so the test's eight steps take 9 s.
