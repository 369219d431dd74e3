# One helper's bad mount kept all packs behind a gap out of the store

**Found** by a tester, before any release had it. A rank was late, and the oldest helper's mount of the store was full, slow or hung. Staging filled on every helper, and sends got BUSY while the store had room.

**Cause.** That helper had become the only one to [write the ballast](../a-drain-takes-the-quickest-way-out.md#ballast). Its "no space" was taken for the store's. A piece could take 30 s before another helper was asked, so a slow mount was never passed over.
The next in line could also be on the same machine.

**Fix.** The f + 1 oldest helpers in different domains are asked in turn, until one writes and has needed under a second for its piece. The store counts as full only if none of them writes.
Where the store itself is slow, a piece can therefore be sent f + 1 times, but not once for each helper.

**Test.** `test_steps_behind_a_gap_are_stored_though_the_oldest_helper_has_a_bad_mount`. All three cases failed at step 18 of 60 without the fix.
