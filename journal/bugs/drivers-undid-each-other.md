# Drivers that needed a slow store undid each other's handovers

**Found** by an independent test of the fixes to handovers. All helpers restarted while each S3 request took 0.2 s, and 11 of 30 runs then waited 10 to 24 s, against 1.6 s at 598ee29. A smaller test with a slow folder waited for over a minute.
Looking for the same mistake showed it in `close`, which took 17 to 24 s when one write of the snapshot took 3 s.

**Cause.** A swap loses if a rival has written an intent since its driver's own. After a restart, and once a ledger has been sealed for 200 ms, all three members drive. Each went to the store between its intent and its swap, and did so again
after losing, so there was nearly always a rival's intent in between. A driver could already offer its earlier work again, but only if a member was intact and the ledger was not being parked.

**Fix.** It now does so in those two cases too: with no intact member if it has asked the store since the seal, and when parking if it has written the snapshot. It still seals again, and so still finds a nominee. Its second attempt takes milliseconds, and the first driver to get that far wins.

**Test.** `tests/faults/test_rival_drivers.py`. Without the fix the close failed in 4 runs of 4, and the restart in 4 of 5. With it they take 3.4 s and about 6 s.

**Cost.** None was seen. The store's answer is older when a second attempt uses it, but nothing ever bounded that age, and members check for an adoption before they vote.
