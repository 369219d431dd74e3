# A step that waited for the store expired too soon

**Found by** the tester of the record.

**How it showed.** After 25 s without S3, up to eight steps that were to be kept for 20 s went within 5 s of appearing.

**Cause.** Helpers agree on a manifest's bytes, with its date, before they create it. Every later attempt must create those bytes.

**Fix.** Whoever creates a manifest that is over 3 s old writes the true date beside it. Expiry reads that before it deletes a step by age.
The store's own time of the file was not used, since then one clock could prevent a deletion.

**Test.** `test_a_step_that_waited_for_the_store_has_its_whole_life`.

**Cost.** One more read for each step that expires by age, and a new kind of file. A store that has room for the manifest but not for that
file keeps the early date.
