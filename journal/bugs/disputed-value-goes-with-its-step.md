# A repeated attribute is lost with the step that disputed it

**Found** by a tester of new fixes. One writer was ahead, and gave a long attribute in steps 0 and 6 to 8. Another gave a different value in step 0, which then expired. Steps 6 to 8 were published without it, and the job was told.

**Cause.** A writer [only named](repeated-attributes-filled-the-store.md) a long value that it had sent before. A disputed value was only in its step's packs, which deletion takes.

**Fix.** Writers [always send their values](../attributes-stand-alone.md). The test is `test_a_repeated_attribute_outlasts_the_deletion_of_its_dispute`.

| Considered | Why not |
|---|---|
| Keep disputed values beside the run's attributes | It needs a new format. Each writer may have another value of 4 MiB, and all would last as long as the run |
| Name a value only once its step is known to be undisputed | A writer that is ahead would send it with each step, which filled the store before |
| Keep the step while a later one may name its values | Any writer may do so until the run ends, so the step could never expire |
