# One helper's bad mount marked a sound plug-in as failed

**Found** by an independent test of stored results. The mount with the plug-ins gave EIO on one of five helpers, and 3 and 9 of 40 steps were published with `cannot be loaded`, for good.

**Cause.** Every failure that the plug-in's process reported counted against the plug-in. Only a process that could not start, or was killed from outside, was tried elsewhere.

**Fix.** After a failure the helper reads the plug-in's file. If it cannot, or the loader met EIO, the failure is an interruption, and the share or the merge goes to another helper. So does a plug-in folder that is empty or gone, as an unmounted one is.

**Test.** `OneThatThisMachineCannotReadIsLeftToAnother`.

**Cost.** If no helper can read the plug-in, each step takes four attempts, about 2 s, before it is published with the failure. That is why a plug-in that is merely absent from a folder with others, as after a typing error, still fails at once.

**What is left.** A mount that hangs while the plug-in is loaded counts against its time limit.
