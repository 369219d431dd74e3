# A blank copy's accept counted as an intact member's

**Found** by the simulation, in 1 of 600 seeds of `--rivals`, once another change had moved their timing.

**Cause.** A driver's seal and nomination were held up on their way to one member. Meanwhile a rival's successor was decided and stored, the member dropped its tombstone, and the run left etcd.
The late seal then made a blank copy, which accepted the late nomination. The driver had addressed it to the installed incarnation, and so would have counted it as intact. Two such accepts would decide a second successor.
The model had the right rule: a member that was not heard accepts only if its copy is intact. The code took the incarnation for proof of that.

**Fix.** A nomination says whether the driver will count it as an intact member's, and any other copy then refuses.

**Test.** `MembersTest.ACopyThatALateSealHasMadeDoesNotAcceptAsIntact`.
