# Two pools acknowledged different values for one block

**Found** as a stated limit, and shown by an independent test of the operator's tools: with a pool file that was copied and pointed at another etcd, and with the former pool started after `adopt`.

**Cause.** A copy has the same name, so it took the first pool's claim for its own. And a ledger with members never looked at the claim again.

**Fix.** The first record of a ledger's members is an exclusive create, before any vote, so of two pools with one name only one gets the run. The other asks the recorded members. If one is at work, and its own etcd confirms that it does not know that helper, the writer gets a conflict. `adopt` writes a snapshot ten million generations on, which supersedes the former ledger like any later one. It refuses while two of the former members answer.

**Tests.** `tests/cli/test_pool_identity.py`.

**What has no full fix.** A pool that was only paused or cut off when its run was adopted. Sends go on while the store is down, and the store is all that the two pools share, so a pool that cannot reach it cannot tell an adoption from an outage. Members that are voting ask the store every 5 s, which is the fix's cost, and until then they acknowledge blocks.

**What `adopt` and `forget` give up.** `adopt` keeps the newest snapshot. Packs do not say which of their records were acknowledged, and refused bytes must never be published, so nothing more can be kept. `forget` of two or three members gave up more than it had to: it now keeps the blocks of the snapshot that the ledger came from.
