# A repair piled its last copies onto one disk

**Found** by `RepairKeepsSlowDisksBusyAndUsesThemAll`, which failed whenever a change happened to draw its seed badly.

**How it showed.** 15 of 240 blocks stayed exposed past the limit of 1.3 s. One of six disks had got 52 copies, and the others about 37.

**Cause.** A copy went to the helper whose wait ended first, whatever that had been sent already. A repair keeps all helpers waiting for some
tens of milliseconds, and begins many copies at once.

**Fix.** A repair disregards waits of up to 0.1 s, and goes by the bytes that are on their way. Doing so only for a copy's first try left 3 of
100 seeds over the limit, and not marking a wait for credit 3 of 60.

**Test.** That one. 3 of 30 seeds were over its limit before, and none of 100 afterwards, though 10 came within 50 ms of it.

**Cost.** A repair's copy may be offered again to a helper that has just put it off.

**The test is still near its limit.** Of 60 seeds for each of a slow, a failing and a hung store, most were protected after 1.10 to 1.15 s, and the slowest after 1.30, 1.33 and 1.29 s.
A trace of a slow seed shows why. A disk syncs six copies as one group, so just before it answers, its bytes on their way look as many as those of one that has just begun. One that answers first near the end gets a whole further group, which takes 0.3 s.
Bearing waits of 0.5 s, or hedging no sooner than after 5 s, changed none of 24 seeds. Bearing none made the slowest 1.41 s. Smaller groups would slow fast disks, so nothing was changed, nor was the test.
A change that draws its seed anew has about one chance in a hundred of failing it.
