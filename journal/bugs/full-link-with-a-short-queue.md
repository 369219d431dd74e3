# A full link with a short queue was never named

**How it showed.** `test_the_side_whose_link_is_full_is_named[ranks_link]` waited two minutes in vain. `status` said only that the blocks were on their way.

**Cause.** The ranks' link counted as full if a pulse queued for 25 ms on it. A private uplink that keeps its parts small can settle at a queue of 10 to 15 ms, and stay there. Five runs of 48 did.

**Fix.** A queue of 5 ms counts too, if three pulses in a row have met it and it is three times that among the helpers. Lowering the limit for one pulse would have blamed the link for any hiccup of the scheduler.

**Test.** `FullLinks.AShortQueueOnTheRanksLinkCountsOnlyIfItNeverEmpties`.
