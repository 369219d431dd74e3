# One machine's clock expired fresh steps, or stopped expiry

**Found** by the tester of windows and deletion and that of open leads: with a publisher 60 days behind, with the dean's machine or `tidepool upkeep` ahead, and with one step dated a year ahead.

**Cause.** A step was dated by one clock. The two clocks that had to agree on its age could be one machine's. Expiry stopped at the first step that was not due.

**Fix.** Dates and ages go by the median of up to five failure domains' clocks, and a clock that stands alone is checked against the store's. A step that is dated in the future goes once a later one is old. See [deletion-on-proof](../deletion-on-proof.md).

**Test.** `tests/upkeep/test_clocks.py`, `Visit.LetsALaterStepShowThatOneWithAFalseDateIsOld` and `Model.*`.

**Cost.** Four small calls from each helper every 30 s. A date that an earlier release wrote too low cannot be told from a true one.

**Then** the tester of the fix found that a pool on one machine still dated steps by its own clock, or counted it once for each domain, and that a clock which had left went on counting. Witnesses at the helper's own address are now one clock, the store's also dates steps, and a helper with no witness forgets the former ones.
