# Attributes had no limit over all writers

**Found** by the tester of open leads. 300 writers, each with 4 MB of attributes under its own name, exhausted the ledger's members in turn.

**Cause.** The limit of 4 MiB for a step was checked for each writer alone, and the assembler kept all that it read.

**Fix.** The assembler counts each name once, at its largest value, and keeps nothing more once the total is past the limit. The step then cannot be published, like one with too many fields, and can be salvaged.
No helper sees two writers' attributes before they are acknowledged, so it cannot be refused sooner.

**Test.** `test_the_limit_on_attributes_is_over_all_writers`.

**Cost.** Steps that passed the stated limit in this way were published before.
