# A member that has lost its copy can drain, and leave its ledger waiting

This is not fixed.

**Found** by the simulation, in 2 of 3,000 `--rivals` seeds. A member's disk loses all of its copy, and the member drains before it hears of the epoch. If another member then restarts, the ledger waits for `tidepool forget`. Nothing is lost.

**Two changes to the checks had hidden it,** and are undone. A simulated operator forgot every drained member. And a member could drain unnoticed if any one of its entries had ever been destroyed.
Now it is excused only if its disk had no readable entry of that epoch when it drained. The planted bug `member_with_a_damaged_vote_drains_at_once` holds the check to that.

**Test.** None shows it yet. The seeds have been drawn anew since, and 4,000 `--rivals` seeds passed with no operator. That is no fix.
