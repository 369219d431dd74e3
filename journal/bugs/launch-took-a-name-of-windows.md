# A launch could take the name of another user's windows

**Found** by the tester of users and quotas. Under `mpirun` on two machines, Bob began `sea.over4`. Alice's windows of `sea` then never appeared, and her steps never expired.

**Cause.** A launch claims the name before any declaration, and only declaring had the rule that such names are kept for windows.

**Fix.** The rule is in `take_name`, through which every claim goes.

**Test.** `OwnersTest.OnlyWindowsBeginANameOfWindows`.

**Cost.** None. A name that was taken in this way stays its taker's until the operator moves its folder out of the store.
