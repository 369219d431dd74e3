# Of two exports to one folder, one lost its values and exited with 0

**Found** by an independent test of the operator's tools.

**Cause.** Both found the folder empty. The one that had made it lost a race for a file, and removed everything.

**Fix.** A command first creates `.tidepool-writing` exclusively. It cleans up, or succeeds, only while that file is still its own. It also syncs its files before the metadata and at the end, since absent chunks read as fill values after a power loss too.

**Tests.** `Output.OnlyOneOfTwoWritersGetsAFolder` and `AWriterWhoseFolderWasReplacedNeitherSucceedsNorRemovesTheNewOne`. No test cuts the power under an export.

**Cost.** An export waits for its disk.
