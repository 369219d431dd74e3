# A pack was written again and again while a shard was down

**Found** by an independent test of the records. One of two shards was moved away during publishing, and the other grew by a pack a second for as long as that lasted.

**Cause.** A write ends with a look for the step's manifest. When that failed, the write counted as failed, and was repeated under a new name. Packs that an assembler awaits skipped the look before the write.

**Fix.** After a failed write, the look comes first for those too.

**Test.** `APackIsNotWrittenAgainAndAgainWhileItsManifestCannotBeRead` found 40 packs after 20 s before, and one after.
