# One user's slow windows stop another's expiry

**Found by** the tester of users and quotas.

**How it shows.** One user had four runs for each helper, each with a window that took minutes. Meanwhile nothing of another user's expired,
and their sends reached the quota. Those windows were sparse, and [are quick now](sparse-window-exhausted-helpers.md), so that case no
longer shows it.

**Cause.** By reading: `helper/upkeep/dean.cpp` allows four visits for each helper, with no share for a user, and a visit lasts until its
window is done.

**Not fixed.** No fix has been tried.

**Test.** None: it now takes dense windows that need minutes.
