# `migrate` dropped all votes of one earlier release

**Found by** the tester of upgrades. Three helpers of 577738b were killed with a step half built. `migrate` said "0 more blocks saved" and exited with 0, and a block that was sent again with other values was saved. Release 0.3.0 does the same.

**Cause.** `migrate` took a run's intact mark to show that all its configurations had a generation and a sequence, and passed over the copies without. But the mark came one release earlier. The tests had no archive of that release.
The same guess filed the copies of any run but a simulation's first under a removed namesake.

**Fix.** A run with the mark counts as young unless an earlier release has claimed it and recorded no members. Later releases record them before the first vote.

**Test.** `test_a_killed_pool_with_an_intact_mark_and_no_generations_keeps_its_blocks`, with two archives that 577738b wrote.

**Cost.** A listing and a read for each run. By reading, a run of cbc8131 that was killed between its claim and its first record needs `--without-missing` if etcd is lost too. It had no votes.
