# A rank could not open a run although one of its seeds ran

**Found** by an independent test of the core. With five of eight seeds' addresses taken over by another pool, 22 of 40 opens failed at once with "wrong key". With 31 of 32 switched off, 26 of 40 timed out.

**Cause.** The third denial ended the search, whatever seeds were left. And only three calls could be under way, each for 5 s, to seeds that were drawn at random again and again.

**Fix.** A key is wrong only once every seed has failed. Seeds that have not been tried come first. A call that has had no word for a second no longer counts among the three, except for votes.

**Tests.** `tests/client/test_stale_seeds.py`. Both fail without the fix.

**Cost.** A wrong key is reported only after every seed has answered, or has been silent for 5 s.
