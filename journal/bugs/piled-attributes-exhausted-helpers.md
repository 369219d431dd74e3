# Attributes that piled up, and many texts, exhausted helpers

**Found** by a tester, as leads: 1.4 GB for a run with a new attribute of 4 MB in each step, and 924 MB for a step of 200 texts of 4 MiB.

**Cause.** For each step the assembler had all of the run's attributes in memory several times over, and merged them into ever larger files. It kept all of a step's texts until it wrote the index.

**Fix.** It reads one file of attributes at a time, and keeps only those that it needs. It merges at most 64 MiB, and compares with the newest 128 MiB. The texts of each [range of names](wide-steps-exhausted-helpers.md) but the last go to a file of their own.

**Test.** `WholeStepFiles.AttributesThatPileUpAreNotMergedWithoutLimit` and `test_a_step_of_many_long_texts`.

A first limit of 16 MiB was too low. The tester of the fix replaced four attributes of 3.5 MB in turn, and their old values were never merged away (`WholeStepFiles.LongAttributesThatAreReplacedInTurnDoNotPileUp`).

**Cost.** A window has all of its run's attributes, so it waits once their files have over 64 MiB, which is about 32 MiB of attributes at the least, and `status` says why. Its snapshots stay. No format changes.

**The limits counted a file's bytes,** as another tester found. An empty text in a list takes one byte there and 32 in memory, so a new list of 500,000 in each step took one assembler after another past 2 GiB.
They now count memory, and that load peaks at 206 MiB, or 332 MiB with lists of small numbers. The test is `WholeStepFiles.ListsThatAreFarSmallerInTheirFilesAreNotMergedWithoutLimit`.
So windows wait, and replaced values stay, once those take 64 MiB: 1.6 million texts in lists, or about 480,000 attributes.

A tester of that fix found two faults in it. Layers were still merged by the sizes of their files, so a replaced list could stay in each, and windows stopped at 25 MiB. They now merge by memory too (`WholeStepFiles.AListThatIsReplacedBetweenLongTextsDoesNotPileUp`).

Once a run's attributes took over 32 MiB of memory, values that were replaced in turn could still stay, and a reader loaded them all. [Long values now have files of their own](../attributes-stand-alone.md), so merges move none and readers load only those that hold.
The limits on merging remain for short ones. The test is `WholeStepFiles.ThreeLongListsThatAreReplacedInTurnDoNotPileUp`.
