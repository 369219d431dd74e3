# A stripe waited 2 s for a hung disk

**Found** by the tester of the core. With `--failures 2`, one hung disk among five domains, or two among nine, added 2.1 to 4.8 s to most bursts.

**Cause.** Once its credit is used up, such a helper says "not now" at once. That did not rest it, so stripes were made as wide as if it were well. Each needed its domain, and was given up only at its deadline.

**Fix.** "Not now" already tells for how long the disk has had its oldest piece. If a copy of that age would be late, a stripe's piece rests the helper. That stripe gets copies, and later ones are narrower.

**Test.** `Stripes.OneThatNeedsEveryDomainDoesNotWaitForAHungDisk`.

**Cost.** While disks are over 0.5 s behind, more records get copies instead of parity.
