# One helper's slow mount set the pace of publishing

**Found** by an independent test of disks and repair. With syncs of 1.5 s on one helper of five and two steps a second, the lag grew to 40 s in a minute.

**Cause.** A packer that makes headway keeps the assembler waiting, so that a slow store does not get each record twice. It cannot tell a slow store from its own slow mount.

**Fix.** The assembler can. A helper that twice takes over half a second, and eight times as long as all the others, is passed over for 10 s in favour of the second holders. The lag in that test then stayed near 2 s.

**Test.** `tests/faults/test_slow_mount.py`.

**Cost.** Some records are written twice, or rebuilt from parity, while a helper is passed over.

**What is left.** An assembler whose own mount is slow still sets the pace. It has nobody to compare itself with, and the other members defer to it. That case of the test is expected to fail.
