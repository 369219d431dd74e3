# A step that release 0.3.0 had refused stayed unpublished after the upgrade

**Found** by a check of the upgrade, with a run that was stuck on [a wide nodal box](wide-nodal-box-overlapped-itself.md).

**Cause.** Such a run goes idle, and only a writer brought it back.

**Fix.** A snapshot says by which rules its step was refused. The first helpers of a starting pool bring back its idle runs that earlier rules refused. A step that is refused again is not tried a third time. A closed run stays closed, and is for `salvage`.

**Test.** `test_a_step_that_the_release_refused_is_published_with_no_writer`, on a store that 0.3.0 wrote.

**Cost.** One more member in a snapshot. A helper that joins among the first three of the ring reads the notes of unfinished runs once.
