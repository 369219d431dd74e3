# A copy of a pool voted in the first pool's ledger

`test_a_started_copy_of_a_running_pool_leaves_its_run_alone` failed once: `open` worked on the copy after one of its helpers had logged the conflict. That looked harmless, a helper whose copy of etcd was late. Sending at once on such a handle showed that it was not: 2 of 12 tries got SAVED.

The copy's etcd has the hint of the run, with the first pool's addresses, and both have one key. So the copy's helpers staged a block, and the first pool's members voted for it, though no helper of theirs had it.

**The first fix judged on the wrong side.** A helper asked nothing of an epoch with another pool's name, unless its own etcd listed a quorum of the members. But the copy's etcd is a copy too, and lists them until its own helpers replace them.
So a send was still SAVED while the copies of the members were starting. It was also SAVED by new helpers on a backup of a cluster's etcd, which have the first pool's very name and replace nobody.

**Fix.** The members judge. Each request names its asker, and a member takes a vote, an end or a visit only from one that its own etcd has listed. The first pool's never lists a helper of the copy.
"Has listed" and not "lists", so that sends go on while etcd is emptied. A helper that has only just joined tries again until two members have heard of it, and counts as a slow one meanwhile.
`open` still waits for the handover of an epoch with another name, since that is what finds the conflict.

**The copied leases** still led ranks to the first pool's helpers for some seconds. Now a helper that checks a newcomer's store also says if its etcd lacks the newcomer's lease. The newcomer proves with a mark that they have two etcds, and ends the copied leases before it joins. That costs a read of etcd where the fellow's copy lags.

**A rank that asked before the newcomer had joined** still got the copied view. Now a helper with [a copied folder](../generation.md) does not listen at all. One with a new folder gives no view until it has joined, unless etcd lists its id at its own address, which no helper of another pool can have had.
So seeds that restart and cannot join, as while etcd is out of space, still lead new jobs to the pool.

**Tests.** Two in `tests/cli/test_pool_identity.py` hold the window open: by hanging the start of the copy's members, and with a backup. Each got SAVED before its fix. `test_a_newcomer_on_a_copy_of_etcd_leads_no_rank_to_the_first_pool` is for the view.
Another is for the leases. It puts the first pool's leased keys back in the copy's etcd with no lease, so the window stays open however slowly the copy starts.

**What is left.** A rank whose copied pool file names the first pool's seeds speaks to no process of the copy, and has the first pool's key, so nothing can tell it from that pool's own.

## Still open

A helper of the copy that has lost its own lease, and sees too few others with one, gives ranks every helper that its etcd lists (`view_for_senders`). That keeps a pool at work while its etcd is out of space. But the copy's etcd still lists the first pool's helpers, so the rank goes on with that pool.

It was found when the copy's etcd stalled for over 5 s in the test of starting members, on a very busy machine. `test_a_copy_whose_leases_have_lapsed_leads_no_rank_to_the_first_pool` shows it every time.
In 24 runs of 24 the first pool published the block, although the copy was killed at once. So no block is lost, but it lands in the first pool's run and store. A copy with a store of its own was not tried.

A likely fix, not built: offer only helpers whose leases have ended since this one joined. A newcomer ends the copied leases before that, if it reaches the first pool.
