# A lost manifest or declaration gave a shorter or an older run

**Found** by an independent test of the results. Without one manifest a run ended there in silence. Without a restart's first one, the timeline gave the abandoned run's values.
Reading the code showed the same for a lost declaration, over which a writer could also declare another.

**Cause.** The list of steps stopped at the first absent manifest, and a folder without a declaration was taken for a stray.

**Fix.** Steps are published in order, so a gap is `Corrupt`. The mark of a closed run now holds its number of steps, and an idle or older run's snapshot does, so lost last manifests show too.
A run with manifests, steps or snapshots and no declaration is `Corrupt`, for helpers too.

**Tests.** `tests/reader/damage_test.cpp` and `Results.ALostDeclarationIsNeitherAnAbsentRunNorDeclaredAnew`. An older test had required the list to stop at a gap, and went.

**Cost.** Up to four more requests for a list of steps. The store alone cannot show that an open run's newest manifest is lost, until a later one is there.
