# A folder of release 0.3.1 took any copy of its store

**How it showed.** A pool of release 0.3.1 was killed, and upgraded while an older copy was at its store's location. The helpers took a run that the copy lacked for removed, and wrote its saved blocks to `.removed/` in the copy. The real store lacked them when it was back.

**Cause.** That release kept no [counts](../counts-in-the-store.md), so its folders know only the store's id and location, and a copy has both.

**Fix.** At its first start under this release, a helper notes each run that its journals name, and how many steps its ledger had as published. Until it has a count, it takes only a store that has each of those runs with its last published step, or a sign that the earlier pool knew the run to be removed.
Any other store counts as down until `tidepool take-over`. Folders of release 0.3.0 and earlier, which needed only one of their runs, follow the same rule.

A first proof said that nothing more can be told, since that release noted no stamp. But the file system has the time at which the helper noted its store, and the store has the birth time of its marker, or in a bucket its `Last-Modified`.
A marker that is younger than the note is a copy, however complete. So such a store, or one with such a shard, counts as down too. The test is left out if the note is itself younger than its time of change, as when a whole pool is restored.

**Cost.** A run whose folder was moved out of the real store around the kill looks just the same, so that upgrade needs `take-over` too. So does one whose store's clock was further ahead than the store was old when the helper first started. The first start reads the helper's journals twice.

**Tests.** `tests/upgrade/test_older_copies.py`.

| Option | Why not |
|---|---|
| Take a store that has one of the folder's runs | It refuses only a copy that is older than all of them |
| Have every upgrade of a killed pool wait for `take-over` | The operator would run it without a look, since it is always needed |

## What has no fix

A copy passes if it has all those runs and steps and shows no later birth: a snapshot, one on a file system without birth times, or one that is older than the note. It may lack later packs, or runs of which no helper has an entry any more.
A pool whose store is the real one must go on, and a snapshot that is made at the instant of the kill gives the same answers. This is the case of [a store that goes back between two counts](../counts-in-the-store.md#what-has-no-fix), with the same defaults.
A pool that has drained before the upgrade holds no blocks.

**Tried against the limit,** by a second reader, on paper. The helpers' journals might name packs that an older snapshot lacks, which would refuse some more copies. The snapshot from the instant of the kill has those too, and that release can no longer be made to leave a mark. The limit stands.
