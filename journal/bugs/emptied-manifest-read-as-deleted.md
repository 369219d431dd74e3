# An emptied manifest read as a deletion

**Found** by reading the code, in an independent test of the stores. A manifest cut to zero bytes made readers call its step deleted, and helpers remove its packs.
Helpers also removed files by a manifest that they had checked against neither its step nor the declaration.

**Cause.** The tombstone was the absence of contents, and helpers parsed manifests by themselves.

**Fix.** `rm` first writes a mark with the range of steps in its name. An empty manifest is a deletion only under such a mark, or if the step has no file left, as earlier releases left it. Otherwise it is `Corrupt`.
Helpers read manifests as readers do. They remove a file only if the manifest fits the declaration and every file that it names is there.

**Tests.** `Damage.AnEmptiedManifestIsNoDeletion` and `NothingIsTidiedByAManifestThatIsNotTheStepsOwn`; `StepsThatWereDeletedWithNoMarkStayDeleted` for old stores.

**Cost.** One empty file for each run, and one listing for a reader. An earlier release's `rm` that was interrupted, or a late pack in a step that it deleted,
leaves exactly what truncation does. Such a step is `Corrupt` until `rm` is repeated, and the message says so.

**What failed.** A tombstone with contents was considered: a listing could not tell it from a short manifest without reading each one.
At first the marks had a folder of their own. An independent test of the fix found that a full ext4 has no block for it, so `rm` failed there on older runs (`Removal.MakesNoFolderAndKeepsOneMark`).
At first, too, helpers took an unmarked empty manifest for an error. A late holder then wrote its pack again and again, 20 times in a test. Now such a step counts as published if a listing agrees, and nothing in it is removed.
