# A forgotten shard took new steps

**Found** by a tester. A shard was forgotten while it was away, and came back. Steps that were written afterwards were published with files on it, and read as damaged.

**Cause.** A shard that is away cannot be sealed, so only the table tells of its end. A helper read the table only beside its own packs, and did not wait for the answer. So an assembler that packed nothing kept its table for good.

**Fix.** An assembler reads the table before it asks shards to show a step's files. A pack's writer reads it with the look at its run, if its own is a second old.

**Also mended.** `forget` took a bucket that needed over a second to answer for one that is away. It now waits five.

**Tests.** `test_a_forgotten_shard_that_answers_again_gets_no_file_of_a_later_step` and `test_a_shard_that_is_only_slow_is_not_forgotten`.
