# An earlier release deleted folders that it could not read

**Found** by a tester of the operator's tools. The `down` of 0.2.0 skipped the votes in a killed pool's folders, and deleted the folders as drained.

**Cause.** The entries had changed, and nothing that an earlier helper checks had.

**Fix.** The file `id` ends with a newline, for which every earlier release refuses the folder. Helpers and `migrate` add it. This release refuses anything after the newline, which leaves later ones the same means.

**Test.** `test_a_folder_has_an_id_that_earlier_releases_refuse` in `tests/cli/test_folder_identity.py`.

**Cost.** Going back to an earlier release takes a drain and new folders.

## Again with release 0.3.1

That release writes the newline itself, so it still took a later folder. Its `down` on a killed pool of this release deleted the folders, and the saved blocks of two steps were never published.
The id now ends with two newlines, which 0.3.1 refuses as a later release's. Releases from this one on go by the pool's [level](../../docs/upgrading.md#under-running-jobs).
