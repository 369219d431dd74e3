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

**Seen again** in two whole runs of CI in a row, with the slow mount on the assembler. In the first, a backup had taken over, but waited 4.8 s for the packs of later steps, and step 59 missed its 12 s. The cause is not known. 24 runs outside CI passed, as did 24 of edb1071b.
