# `finish` could cut off a saved step, and a late one needed the store

**Found** by reading the code, and then shown on a real pool.

**Symptom.** `finish(2)` succeeded beside another writer's saved block of step 3, and the run closed without it. Blocks of step 3 were also acknowledged after `finish(2)`, while step 2 waited. On a finished run, `finish`
succeeded with any step, and failed with the right one while the store was down.

**Cause.** The last step and the votes were never compared. And only the store knew that a closed run was finished.

**Fix.** A member takes no end before one of its votes, and no vote past its end. Each needs two of three members, so both cannot succeed. [Another file](end-was-moved.md) says how a race between them is settled.
A late `finish` is held against the published steps, and the helper that marks a run as finished tells all others.

**Test.** Three tests in `tests/writer/test_finish.py`, from `test_an_end_before_a_saved_block_is_refused_and_has_no_effect` on. All fail without the fix.

**Cost.** `finish` takes one more round to the members, and a finished run one message to each helper. A helper that has started since has no news, and the rank then asks others.
A block past the end is BUSY until its writer has asked why. A refusal for good would have sent the rank to the manifest, which such a step lacks.
