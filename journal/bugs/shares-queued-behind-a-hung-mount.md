# Shares queued behind a hung mount

**Found by** the tester of the fixes for room and quotas.

**How it shows.** One helper's hung mount stopped every user's windows for a minute.

**Cause.** [A fix](slow-windows-stop-anothers-expiry.md) let a share wait, with heartbeats, until the one ahead counted as hung.

**Fix.** It waits for a second, and then goes to another helper.

**Test.** `test_a_share_that_hangs_holds_up_no_window_of_another_user`.
