# A write that was answered 200 with an error counted as stored

**Found** by an independent test of the stores. A pack was not stored, both copies of its blocks were dropped, and two steps were lost.

**Cause.** `put`, `create` and `remove` looked only at the status.

**Fix.** Each request says which answers settle it. A write needs an `ETag` and no error in the body. Any other success is retried as a 500 is.

**Test.** `S3Faults.AWriteCountsOnlyOnceItIsConfirmed`, which fails without the fix. It cost nothing. The `ETag` is not compared with the body's MD5, since it is none under some kinds of encryption.
