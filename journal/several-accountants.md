# Several accountants

**Problem.** One helper kept all accounts, and kept that turn for as long as it answered. Four bugs came of it.

| Event | What happened |
|---|---|
| It lost the store | It [refused a user for good](bugs/accountant-without-the-store.md) |
| It left | Its successor [renewed the quota](bugs/new-accountant-forgets-held-blocks.md) |
| It was silent | Sends near a quota waited a second, and another for each silent successor |
| The store went down before it had read a quota | Each helper took all that was left, or everything |

| Option | Outcome |
|---|---|
| Shun an accountant whose figures are old | Not built. In an outage every helper would go through the whole pool, and end with an account that knows nothing |
| Ask the next one when the first is late | Not built for quotas. Helpers would be split between two, and each would hand out all that is left |
| Keep the count in etcd | Not built. No send may wait for etcd |
| **Report to f + 1 at once, and take the first fresh answer** | Chosen. There is no turn to hand over, and each has the whole count |

A first version asked all of them about every user after 150 ms. That took 50 requests where the test of counts allows 32, since a first answer waits for the store. For a user with no quota, the others are now asked only after 650 ms, or after an answer that is not fresh.

With five helpers, the oldest paused, and 15 of 16 MiB of a quota sent, the longest send took 1.20 s before and 0.16 s after (one run each).

**A new accountant.** A shrink can take all of them. Taking over the highest figure that any helper has heard would never let it fall again, since accountants would feed each other through the helpers.
So reports carry the bytes that each helper has yet to pack, which with the store's give a floor that needs no history. What a helper has heard is taken over only if it rests on a look at the store that is two seconds newer than the accountant's own.
That covers the second before all have reported, and an accountant that begins in an outage.

A count that may lack whole runs is dated an hour back. It was 4 s at first, and a tester showed that it then beat a whole count in a slow store, which can be 30 s old.

The oldest helper also follows the owner of each open run, sending or not. So a quota is known before an outage begins (`test_a_quota_that_was_set_between_bursts_holds_while_the_store_is_down`).

**Cost.** For a user with a quota, f + 1 times the reports and listings, for as long as they have a run open. The reports and answers have new fields.
