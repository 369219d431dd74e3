# Two pools acknowledged different values for one block

**Found** as a stated limit, and shown by independent tests of the operator's tools: with a pool file that was copied and pointed at another etcd, with a started copy of a running local pool's folder,
and with the former pool started or woken after `adopt`.

**Cause.** A copied file has the same name, so its pool took the first one's claim for its own. A copied folder has another name and the same votes, and looked only at its own records. And a ledger with members never looked at the claim again.

**Fix.** The first record of a ledger's members is an exclusive create, before any vote, so of two pools with one name only one gets the run. The other asks the recorded members, and so does a restarted pool that finds a record of another name
as new as its own. If one is at work, and the asker's etcd confirms that it does not know that helper, and that helper's etcd lacks the asker, the writer gets a conflict. Two members on the same machine that are silent count as paused, and are waited for. A copied helper whose original is at work drops its votes.

`adopt` writes a snapshot ten million generations on, which supersedes the former ledger like any later one. It refuses while two of the former members answer, also if they have its own key. A member votes only if the store
has shown no adoption in the last 5 s, or has failed or been silent for 0.1 s (1.5 s after a pause of its own), and `adopt` returns after 5.5 s. So a pool that reaches the store acknowledges nothing that is sent after that, however it was paused. An assembler asks likewise before it writes a manifest, though one that is paused between the two still writes it.

**What failed.** Members first asked every 5 s and voted meanwhile. A pool that woke from a pause acknowledged blocks until the next answer.

**Tests.** `tests/cli/test_pool_identity.py`, and `tests/cli/test_giving_up.py` for what `forget`, `adopt` and `down` keep.

**Cost.** A member that is voting lists one folder every 2.5 s, and reads the declaration. So does an assembler. The first vote after 5 s of quiet waits for that, for 0.1 s at most. The prepare round starts the question.

**What has no fix.** A store that is slower than that counts as out of reach. The store is all that the two pools share. To a pool that cannot reach it, a history with an adoption and one with a plain outage are the same, message for message. It must acknowledge blocks in the second, so it does in the first.
That ends within a quarter of a second, and one answer, of reaching the store again. A machine that was suspended is like that for up to 5 s, since its clock stood still.

Those blocks are given up like the former pool's other unpublished ones, and are not kept aside. The adopter may have published other values for them, and holders and sweeps drop whatever a published step does not name.
Keeping them would take a second place for a step's records in each of those, and a command that reads it. That was not built.

**What `adopt` and `forget` give up.** `adopt` keeps the newest snapshot. Packs do not say which of their records were acknowledged, and refused bytes must never be published, so nothing more can be kept. `forget` of two or three members keeps the blocks of the snapshot that the ledger came from.
