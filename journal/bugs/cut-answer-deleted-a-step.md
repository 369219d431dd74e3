# An S3 answer that was cut in its headers deleted a step

**Found** by an independent test of the stores. A connection closed after 40 bytes of the answer to a read of a manifest. The helper's sweep then removed every pack of that published step.

**Cause.** libcurl 7.88 reports such an answer as a success with no body, and an empty manifest meant "deleted".

**Fix.** An answer counts only if its headers ended and its body has a length or chunks. A read also needs an `ETag` or the right `Content-Range`, and a listing a size for each file. Anything else is tried again.
An empty manifest no longer deletes anything either: see [emptied-manifest-read-as-deleted.md](emptied-manifest-read-as-deleted.md).

**Tests.** `S3Faults.AnAnswerThatIsCutAtAnyByteIsNotTakenForAFile` and `AReadNeedsTheServersWordForItsBytes`. Both fail without the fix.

**Cost.** A server or proxy that drops those headers, or ends a body by closing, no longer works. One of the project's own stand-in servers did, and had to be mended.
