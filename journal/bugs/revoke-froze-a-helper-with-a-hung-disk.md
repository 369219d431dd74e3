# `revoke` froze a helper whose disk hung

**Found by** the tester of the operator's tools. The helper went silent, and never drained. `tidepool failures` did the same.

**Cause.** Both have each helper write a small file in its folder, which it did on its loop.

**Fix.** These files, and the one that announces a drain, are written in order on other threads. The loop waits up to a second for one, so that on a sound disk an answer still means that it is written.

**Test.** `test_a_helper_whose_whole_folder_hangs_drains`, with each command.
