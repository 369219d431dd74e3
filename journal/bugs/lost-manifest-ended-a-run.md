# A lost manifest or declaration gave a shorter or an older run

**Found** by an independent test of the results. Without one manifest a run ended there in silence. Without a restart's first one, the timeline gave the abandoned run's values.
Reading the code showed the same for a lost declaration, over which a writer could also declare another.

**Cause.** The list of steps stopped at the first absent manifest, and a folder without a declaration was taken for a stray.

**Fix.** Steps are published in order, so a gap is `Corrupt`. The mark of a closed run now holds its number of steps, and an idle or older run's snapshot does, so lost last manifests show too.
A run with manifests, steps or snapshots and no declaration is `Corrupt`, for helpers too.

**Tests.** `tests/reader/damage_test.cpp` and `Results.ALostDeclarationIsNeitherAnAbsentRunNorDeclaredAnew`. An older test had required the list to stop at a gap, and went.

**Cost.** Up to four more requests for a list of steps. The store alone cannot show that an open run's newest manifest is lost, until a later one is there.

**Tried for that, and not kept.** The assembler wrote the count of steps to one file after each manifest, and readers read it first. The loss then showed. But opening a run took one request more than the six cases of `test_a_named_run_opens_without_a_look_at_the_others` allow, and each step took another write.
With the count in a file's name, the listing that readers already make would show it. That takes a write and a removal for each step, and was not built. Either way, a copy of a running run that takes the count after the manifests would read as damaged.

**How it ended.** An empty mark, `INDEX.ok`, follows each manifest. It lies in the same folder, so readers make no further request. The assembler writes it while it tidies the step, after the next step may appear, and any helper that later finds the step without one adds it.
That costs one write for each step. A manifest that is lost before its mark is written, or together with it, still does not show. Nor does it in the one call that lists nothing, for the number of a run's last step. The tests are `test_the_loss_of_an_open_run_s_newest_manifest_shows` and `Damage.WhoeverFindsAStepPublishedMakesTheLossOfItsManifestShow`.
Runs of earlier releases get the marks [at the upgrade](../upgrade-once.md).
