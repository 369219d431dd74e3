# One helper's slow failure made a sender pause for seconds

**Found** by seed 59 of `simulate --shrink`, after another change had drawn the seeds anew. A rank waited 8.1 s.

**Cause.** Drainers had refused its piece several times. Then its copy to a cut-off helper failed after 5 s. A piece that has failed often, and slowly, pauses for up to as long, as a sign of overload. But only one failure had been slow.

**Fix.** The pause is at most 150 ms until more helpers have been slow to fail than may be faulty.

**Test.** `AfterAQueue.OneHelperThatIsSlowToFailEarnsNoLongPause`.

**Cost.** In an overload the long pause comes one failure later.
