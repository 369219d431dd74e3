# Marking the runs of earlier releases, once

## The problem

Readers and listings go by marks that earlier releases did not write: one beside each manifest, `intact` in each run, the last snapshot's number in `closed`, and a note on each run with unpublished blocks.
Without them a [lost manifest](bugs/lost-manifest-ended-a-run.md) read as a shorter run, damage and deletion [could be confused](bugs/rm-failed-in-a-full-store.md) in a full store, and `status` [omitted runs](bugs/upgrade-hides-unpublished-runs.md).

## Options

| Option | Outcome |
|---|---|
| Mark a run when a job opens it | The runs that matter most are those that no job opens again |
| Mark the runs that the old etcd lists | That was the rule for notes. An upgrade may begin on an empty etcd |
| Only a command, `tidepool upgrade` | An operator who follows the earlier manual never runs it, and nothing looks wrong |
| Refuse to serve until it has run | The marks are not needed for any new write, and a large store takes minutes |
| The oldest helper walks the store in the background, and a command does the same on request | Chosen. `.pools/upgraded` ends it, so later starts cost one read |

The walk takes one write for each old step. It marks only steps that read as present, so a step that `rm` has cleared from a full store stays deleted. A late mark beside a deletion makes that read as damage, which is the safe direction.
A run is given `intact` first and `intact-given` second, since only the second makes the absence of the first mean anything.

## What has no fix

A file that was lost before the walk reached its run. The store is then, byte for byte, what the earlier release would have left had it been killed just before that manifest, with an earlier snapshot as the last, or after an `rm` in a full store.
A reader has nothing else to go by, and must take those for what they are, or no store of that release would open. No wrong value is given in any of these cases: the step is absent.
A store that has taken no write since the upgrade is the same case, since no mark can be added to it.

A second reader looked for other witnesses, with release 0.3.1's own programs:

| Tried | Outcome |
|---|---|
| Remove, empty or corrupt each file of closed and idle runs, after the upgrade | `fsck` fails whenever a reader's answer changes |
| The ledger of a killed pool, which counts the published steps | It does show the loss, once the run is next idle or closed. Until then `fsck` passes. So the loss stays unseen only if the helpers' folders are lost too |
| Take a step's folder without a manifest for a loss | A pool that was killed leaves those, and its job sends the step again |
