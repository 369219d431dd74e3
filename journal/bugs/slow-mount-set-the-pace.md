# One helper's slow mount set the pace of publishing

**Found** by an independent test of disks and repair. With syncs of 1.5 s on one helper of five and two steps a second, the lag grew to 40 s in a minute.

**Cause.** A packer that makes headway keeps the assembler waiting, so that a slow store does not get each record twice. It cannot tell a slow store from its own slow mount.

**Fix.** The assembler can. A helper that twice takes over half a second, and eight times as long as all the others, is passed over for 10 s in favour of the second holders. The lag in that test then stayed near 2 s.

**Test.** `tests/faults/test_slow_mount.py`.

**Cost.** Some records are written twice, or rebuilt from parity, while a helper is passed over.

## An assembler's own mount

It has nobody to compare itself with, and the other members defer to it. So the members now tell each other how long each manifest took to write. One that is behind and took over 0.1 s passes the lead to a member
that has not been timed for a minute, or was three times as fast. That one also passes it over as a packer. If the store is slow for all, the lead goes round once and stays.

Letting a second member race the first was not built: under a store that is slow for all it would do each step's reads and analyses twice.
The assembler's case of the test fails without this. The step at which the mount turns slow is still late, by 6 s in that test, and a mount that is slow only for reads is not noticed.
That has no test which must fail: on a busy machine a backup can take a step first, and go on from there.

## A backlog that had already asked it

**Found** by CI: the assembler's case failed in two whole runs of three, and never apart. With the pool's folders in memory it failed 9 times in 10, since all steps are then sent before the first is published.

**Cause.** A backup that took over asked for the packs of 24 steps at once. A lag counted only when its round had ended, and only for later rounds. So steps that had asked the slow helper waited out its next 4.5 s of syncs.
Wrong guesses: that the 10 s had lapsed, or that a recent change had caused it.

**Fix.** A lag counts as soon as it shows, and a step that waits only for a helper that is passed over turns to the second holders. It does not if other helpers were lately as slow.
In 36 runs, the last step then came 5.0 to 7.1 s after the last send, of the 12 s allowed.

Leaving a helper after one long wait was rejected: a step with one large pack would always write it twice. So was passing over each member that is relieved after 8 s, which a store that is slow for all causes too.

**Tests.** `AskingHolders.*`, on the simulated clock.

**Cost.** That helper's records of up to 24 steps may be written twice.

## Still open

A tester of that fix found two more cases, which the code before it had too. Nothing is lost in either, and no fix has been tried.

**Steps with one packer.** A lag counts only beside other packers of the same step. With 16 runs of one writer each, publishing was up to 30 s behind after 40 s.
A fix would compare helpers across steps, and must not take a large pack for a slow mount. `AskingHolders.ExpectedFailureSoDoStepsThatHaveNoOtherPacker` is expected to fail.

**Windows.** A run's visitor changes only after a failure, and a slow visit never fails. Of eight runs, some still lacked windows 40 s after their end, in three tries of four. That depends on a hash, and has no test yet.
