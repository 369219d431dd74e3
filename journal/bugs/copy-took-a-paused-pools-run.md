# A copy of a paused pool took its run

**Found** by CI: `test_a_started_copy_of_a_running_pool_leaves_its_run_alone` failed once. The copy twice logged that a member was paused, and then gave the run members of its own.

**Cause.** Only a call that timed out counted as a sign of a paused member. But a helper closes a link that has long been silent, or whose handshake has taken 5 s, and that fails its calls with another error. The members then seemed to have ended.

**Fix.** A member on this machine whose call fails in that way is asked once more, on a new link.

**Test.** The same test, with a further pause of 12 s. It failed 6 of 24 runs without the fix, and none of 40 with it.

**Cost.** One more refused connection for each dead member, when a local pool restarts.
