# Pictures of small boxes in large fields exhausted helpers

**Found** by the tester of stress. Twenty AMR steps of 2.6 MB with pictures took one helper after another past 2 GiB.

**Cause.** The merge of a field with under 8 MiB of data needed no permit. But pictures take memory by the field's shape, about 70 MB for 512^3, and eight fields of each of 24 steps were merged at once.

**Fix.** Every merge has a permit. Small ones share 96 MiB, by what their shape and cells will take, and the others wait their turn as before. Attachments are stored whenever they reach 16 MiB.

**Test.** `test_pictures_of_large_fields_with_few_cells`.

**Cost.** A run's large pictures are merged one at a time.
