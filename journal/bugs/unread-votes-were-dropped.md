# Votes that could not be read were dropped

**Found by** the tester of the core. Reads of a shared disk failed for a while as a killed pool started. The ledger went on without the votes that no member had read, and their blocks were saved again with other values.

**Cause.** A journal takes an unreadable page for damage, and told nobody. The copy counted as a restarted one, of which a handover takes any number for whole.

**Fix.** A member that knows of unread pages or entries says so to the seal, and counts as a wiped one. So a ledger goes on with as many of those as it bears failures, and otherwise waits.

Records were passed over likewise, and a drain then ended with status 0, which lets the folder go. It now passes on what it has, and ends with an error.

**Tests.** `test_a_ledger_waits_for_votes_that_could_not_be_read` and `test_a_folder_with_records_that_could_not_be_read_is_not_given_up` in `tests/faults/test_ailing_members.py`.

**That left the run waiting** after the disks had recovered, as a tester of the fix found. A journal is taken in only at a start, so a helper now tries the pages again, and restarts itself once all can be read.

**Cost.** A page that stays unreadable fails every drain of its helper, even if it held only stored records, since nothing shows what it held. The operator must [give it up](../../docs/troubleshooting.md#a-lost-helper).
