# A file's name or index made the pool drop good copies

**Found** by the tester of open leads. An empty file under a manifest's name cost the step its records, a stray later one erased the votes below it, and a pack that was cut short was published in place of its whole twin.

**Cause.** Each part had its own test for "published", and each took a name or an index for proof.

**Fix.** `judge_step` gives one verdict: absent, whole, deleted by a mark, or damaged. Only the middle two let anything go. The assembler reports damage in `status` and tries again, and holders store their copies meanwhile. A pack's record counts only if the file is long enough for it.

A body that is changed in place is still found only when it is read.

**Test.** `tests/cli/test_stray_manifests.py`. Two tests of `Damage` and one of `Holding` asserted that an empty manifest with no mark lets copies go, and now assert the opposite or write the mark.

**Cost.** A late pack of a step that an early release deleted without a mark stays.
