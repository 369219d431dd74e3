# Votes that could not be read were dropped

**Found by** the tester of the core. Reads of a shared disk failed for a while as a killed pool started. The ledger went on without the votes that no member had read, and their blocks were saved again with other values.

**Cause.** A journal takes an unreadable page for damage, and told nobody. The copy counted as a restarted one, of which a handover takes any number for whole.

**Fix.** A member that knows of unread pages or entries says so to the seal, and counts as a wiped one. So a ledger goes on with as many of those as it bears failures, and otherwise waits.

Records were passed over likewise, and a drain then ended with status 0, which lets the folder go. It now passes on what it has, and ends with an error.

**Tests.** `test_a_ledger_waits_for_votes_that_could_not_be_read` and `test_a_folder_with_records_that_could_not_be_read_is_not_given_up` in `tests/faults/test_ailing_members.py`. In both, the page stays unreadable until the test has seen the wait or the error.

**That left the run waiting** after the disks had recovered, as a tester of the fix found. A journal is taken in only at a start, so a helper now tries the pages again, and restarts itself once all can be read.

**Cost.** A page that stayed unreadable failed every drain of its helper, even if it held only stored records, since nothing shows what it held. The operator must [give it up](../../docs/troubleshooting.md#a-lost-helper).

## Draining with a bad page

Status 0 lets the folder go, so it needs proof that the page held nothing that is needed. These were weighed first:

| Proof | Why it falls short |
|---|---|
| The journal shows that the page was spent | A release is not written down, and the page may be the only sign of its file's newest generation |
| No vote names this helper | Records that were repaired or passed on are with helpers that no vote names |
| The search behind `status` misses no block | It reads only the votes of ledgers that running members have. The earlier parts of a whole step have no vote |
| etcd lists no open run | etcd may have been emptied or restored |

A note of each spent file in the journal would do for most pages. That is a new format, with a further write for each file.

**Fix.** The page was written before this start, for a run that the store then marked as unfinished. The helper lists those marks, and may drain once each has gone. That a run is parked is not enough, since it may be parked with a block that counts as lost and lies on this very page.
So an abandoned run with unpublished blocks keeps such a helper from status 0 until it is deleted. The test is `test_a_helper_with_a_bad_page_drains_once_all_is_published`.
