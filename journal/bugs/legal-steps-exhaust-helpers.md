# Legal whole steps exhaust helpers' memory

**Open.** Found by the testers of stress, of users and quotas, and of open leads. In each case the assembler passes 1 to 2 GiB and is killed, and the next member of the ledger takes the same step.

| Trigger | Cause |
|---|---|
| Twenty AMR steps of 2.6 MB, with pictures on five levels | The merge of a field with under 8 MiB of data needs no permit, but pictures take memory by the field's shape |
| One step of 4,096 fields with 64 components | All fields' statistics are decoded at once, and held several times over |
| A late writer completes 25 steps of 3,500 fields | A step that is prepared ahead counts 256 KiB for each writer, whatever it holds |
| 300 writers, each with 4 MB of attributes under its own name | The limit of 4 MiB is checked for each writer alone |

**The planned fix.** Weigh each merge by its shape. Sum and draft a step a range of field names at a time, and budget it by its packs' indexes. Count attributes over all writers.
An assembler that foresees passing its budget leaves a note in the step's folder, and two such notes set the step aside for a growing time.
