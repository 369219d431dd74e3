# Two pools acknowledged different values for one block

**Found** as a stated limit, and shown by independent tests of the operator's tools: with a pool file that was copied and pointed at another etcd, with a started copy of a running local pool's folder,
and with the former pool started or woken after `adopt`.

**Cause.** A copied file has the same name, so its pool took the first one's claim for its own. A copied folder has another name and the same votes, and looked only at its own records. And a ledger with members never looked at the claim again.

**Fix.** The first record of a ledger's members is an exclusive create, before any vote, so of two pools with one name only one gets the run. The other asks the recorded members, and so does a restarted pool that finds a record of another name
as new as its own. If one is at work, and the asker's etcd confirms that it does not know that helper, and that helper's etcd lacks the asker, the writer gets a conflict. Two members on the same machine that are silent count as paused, and are waited for. A copied helper whose original is at work drops its votes.

`adopt` writes a snapshot ten million generations on, which supersedes the former ledger like any later one. It refuses while two of the former members answer, also if they have its own key. A member votes only if the store
has shown no adoption in the last 5 s, or has failed or been silent for 0.1 s (1.5 s after a pause of its own), and `adopt` returns after 5.5 s. So a pool that reaches the store acknowledges nothing that is sent after that, however it was paused. A manifest that is on its way is [published by `adopt`](manifest-landed-after-an-adoption.md).

**What failed.** Members first asked every 5 s and voted meanwhile. A pool that woke from a pause acknowledged blocks until the next answer.

**Tests.** `tests/cli/test_pool_identity.py`, and `tests/cli/test_giving_up.py` for what `forget`, `adopt` and `down` keep.

**Cost.** A member that is voting lists one folder every 2.5 s, and reads the declaration. So does an assembler. The first vote after 5 s of quiet waits for that, for 0.1 s at most. The prepare round starts the question.

**What has no fix.** A store that is slower than that counts as out of reach. The store is all that the two pools share. To a pool that cannot reach it, a history with an adoption and one with a plain outage are the same, message for message. It must acknowledge blocks in the second, so it does in the first.
That ends within a quarter of a second, and one answer, of reaching the store again. A machine that was suspended is like that for up to 5 s, since its clock stood still.

Those blocks are given up like the former pool's other unpublished ones. `adopt` warns of that, and the former pool logs an error when it gives up or parks the ledger. `test_a_pool_that_was_cut_off_in_an_adoption_says_what_it_gives_up` holds both.
It may log nothing if all its unpublished steps are complete, and the adopter has published them.

**Keeping them for `salvage` was tried, and dropped.** The trial kept them as a run of another name, which `salvage` and `rm` read unchanged. Each holder looked for an adoption before each pack, and wrote a copy there. The helper that corrected the entry in etcd wrote the members' votes there.
Assemblers looked before they took a step for published. Eight histories were played, in each of which the adopter had published the step:

| After the store is back | The adopter runs | The adopter has stopped |
|---|---|---|
| A sender goes on, after an incomplete or a complete step | All were salvaged | The pool took the run back, and holders then dropped that step's records |
| Nothing is sent and the pool stops, at once or later | The ledger was parked with no correction, so the votes were not kept | The same |

Votes and records are dropped in separate places, each on its own evidence: parking, settling, correcting, a restarted member, a pack and a stripe. Each would have to know of the adoption first, and a holder cannot tell which ledger a record was acknowledged by.
That, and a listing before every pack of every run, was too much for a copy that still would not be in the result.

**What `adopt` and `forget` give up.** `adopt` keeps the newest snapshot. Packs do not say which of their records were acknowledged, and refused bytes must never be published, so nothing more can be kept. `forget` of two or three members keeps the blocks of the snapshot that the ledger came from.
