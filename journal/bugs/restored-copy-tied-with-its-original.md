# A restored copy tied with its original

**How it showed.** A backup of the run `r` was restored beside it as `z`. Readers then got `z` as the newest run, and the timeline lost the steps that `r` had published since the backup. As `fork` it hid nothing.

**Cause.** A copy has its original's sequence, and the name decided a tie.

**Fix.** `restore` gives the copy a place behind every run of its sequence, in an empty file. A copy that replaces one of them takes its place. Deleted runs come before all, or a deleted original would go on superseding its copy. Windows go by their source.
Readers look at these files only for runs that tie.

| Rejected | Why |
|---|---|
| A sequence one lower | Earlier releases counted 0, 1, 2, so it would tie with the run before. |
| The copy is the newest | To look at a backup would then hide later steps. |
| The one with more steps is the newest | The order would change while a job writes. |

**Tests.** `test_a_copy_beside_its_original_is_the_newest_only_once_that_is_deleted` and `test_the_windows_of_a_copy_come_before_its_original_s`.
