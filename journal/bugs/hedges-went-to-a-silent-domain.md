# Hedges went back to a silent failure domain

**Found** by an independent test of the records. With one of three domains paused, 6 or 7 of 300 uplinks waited 2.4 to 3.2 s. `simulate --hung-domain` failed in 10 of 678 seeds.

**Cause.** Only the late helper rested, so one hedge in three went to its domain again, and from the third the waits doubled. A vote's three calls could all go there too.

**Fix.** After a helper has been late without a word, the piece goes to another domain if that has a helper which is well, until two such have said that they are busy. A further call goes to a domain that has none under way.

**Tests.** `ASilentDomainCostsOneHedge` failed before. `--hung-domain` passed 3,000 seeds after.
