# A hung disk stopped a drain, and publishing

**Found by** the tester of the operator's tools, at edb1071b.

**How it showed.** A helper with a hung disk was drained with its fellows just after an outage of the store. It stuck in 12 of 36 tries, and publishing stopped in 7 of the 8 that were checked. Killing it published everything.
Once [hung writes were noticed](disk-that-takes-no-write-went-unnoticed.md), it still stuck in 1 of 12.

**Cause.** Its partners' last writes had failed, so they passed their records on and left. The heirs took those for new records, which wait up to 90 s for more of their step.
The hung helper could not read its own copies, and lets them go only once the store has them. The assembler asks only the holders that a vote names, for as long as one of them lives.

**Fix.** A drainer tells the first heir to write what it has passed on, as it would have done itself. The heir tries until the store takes it. The tester's case then drained in 36 of 36 tries.

Having the assembler ask everyone would not have freed the drainer of a step that is incomplete. Having the hung helper ask its partners would have missed the heirs of heirs, and those of a record that was rebuilt from parity.

**Cost.** One message for each batch that is passed on. Heirs write smaller packs, and try a store that is down twice a second. If the message is lost, the old wait remains.

**Test.** `test_its_partners_have_passed_their_copies_on`.
