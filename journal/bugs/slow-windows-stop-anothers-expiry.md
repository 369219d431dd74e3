# One user's slow windows stop another's expiry

**Found by** the tester of users and quotas.

**How it shows.** One user had four runs for each helper, each with a window that took minutes. Meanwhile nothing of another user's expired,
and their sends reached the quota. Those windows were sparse, and [are quick now](sparse-window-exhausted-helpers.md), so that case no
longer shows it.

**Cause.** By reading: `helper/upkeep/dean.cpp` allows four visits for each helper, with no share for a user, and a visit lasts until its
window is done.

**Fix.** A visit that begins a window tells the dean, and no longer counts among the four. A helper spreads at most four windows of one user, and a further visit only expires steps.
Shares had the same fault: whoever asked most often got a helper's one turn. Each user may now have one share waiting there, for a second. At first it waited until the share ahead counted as hung, and a tester showed that one hung mount then stopped all windows for a minute.

**Test.** `tests/upkeep/test_turns_of_users.py`. Without the fix, 51 of one user's 60 slow windows began before the other's step expired.

**Cost.** A run whose window must wait is visited, and its window planned, four times a second. The request for a share names its owner.
