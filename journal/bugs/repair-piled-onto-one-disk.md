# A repair piled its last copies onto one disk

**Found** by `RepairKeepsSlowDisksBusyAndUsesThemAll`, which failed whenever a change happened to draw its seed badly.

**How it showed.** 15 of 240 blocks stayed exposed past the limit of 1.3 s. One of six disks had got 52 copies, and the others about 37.

**Cause.** A copy went to the helper whose wait ended first, whatever that had been sent already. A repair keeps all helpers waiting for some
tens of milliseconds, and begins many copies at once.

**Fix.** A repair disregards waits of up to 0.1 s, and goes by the bytes that are on their way. Doing so only for a copy's first try left 3 of
100 seeds over the limit, and not marking a wait for credit 3 of 60.

**Test.** That one. 3 of 30 seeds were over its limit before, and none of 100 afterwards, though 10 came within 50 ms of it.

**Cost.** A repair's copy may be offered again to a helper that has just put it off.
