# Both copies in one failure domain

**Found** in the project's own list of limits, and shown by an independent test of the disks: in a pool of three domains, two stalled for a moment, and the third
was lost 12 s later with 22 of 24 acknowledged blocks.

**Cause.** `Routes::for_copy` took a second helper of the first copy's domain before one that rested, and nothing looked at the pair again.

**Fix.** The view says whether the active helpers are in three domains.
The placer then offers no copy to a domain that has one, and the rank gets BUSY. A stale view must not decide this, so each receipt's answer carries its
holder's own domain and rule, and a copy that turns out to share a domain is not counted. That also covers stripes, and an address that another machine has taken over.

**Tests.** `tests/faults/test_domains.py` (the first fails without the fix, and the others hold one faulty helper to 2 s where it is a whole domain), and `Spreading` in
`tests/place/placer_test.cpp`.

**Cost.** While no helper of a second domain takes copies, sends are BUSY.
Where domains differ much in size, the small ones take a copy of every block, and set the pace.

**A wrong guess.** At first silent helpers counted too. An independent test of the fix showed that a domain which had died long ago then let one paused helper stop every send. With only
two domains alive the ledger cannot outlast either, so counting the third bought nothing. The same test showed the pace: with domains of 8, 1 and 1 helpers, a paused one left the other to take a whole burst, which [no placement avoids](../small-domain-sets-the-pace.md).

**Not taken.** Refusing every pair whose holders have a newer view needs no new field, but would stall a pool of one domain through each resize.
