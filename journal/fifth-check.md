# A check of quotas, derived fields, changes of shards and upgrades

The [last check](fourth-check.md) left these out. `tools/promise_check` now has three more drills, in which an operator works on the pool while helpers, disks, uplinks, etcd and shards fail.

## Method

| Drill | Store | Faults |
|---|---|---|
| `operated` | Two folders | One helper at a time, resizes, etcd, and an ill shard |
| `operated-overlapping` | Three folders | All at once, with ranks, all helpers and the loss of etcd's data |
| `operated-minio-two-failures` | Two MinIOs and a folder | Two helpers at a time, with `--failures 2` |

| Feature | What is done | What must hold |
|---|---|---|
| Quotas | A token's quota falls below its usage for 6 to 10 s, and rises again | From 4 s after the fall, at most 12 blocks are saved that no later step waits behind. From 4 s after the rise, none is refused for it. No other run ever is. `usage` equals the files' lengths |
| Derived fields | `2 * a + ddz(a)`, of declared blocks and of whole steps. `keep_if` drops steps by a derived field | Every derived step comes, in order, and never changes. Each cell is within its bound of NumPy's result |
| Windows | A mean and a maximum over 4 steps, also of dropped steps and at the quota | The same, against the values that were sent, with the last partial window |
| Shards | One is added, and one retired and then switched off, again and again. Half of the commands are first killed | No live read fails for it, every cell reads, and `fsck` passes |
| Upgrades | One helper goes to the next release and back. Then all go, by a drain or a kill, and `upgrade --finish` runs. Ranks keep the old library | The promises P1 to P6, and the command succeeds |

Each of the eight new rules rejects a forged record in every check. Three breaches were also planted in real drills: `forget --force` in place of `retire`, a quota that was set for another user, and a derivative that was 1% too large. Each was reported.

## Results

Three to six drills shared four cores with other people's builds. Those cores were mostly under 5% idle, so the times say little about the product.

| Commit | Drills | Answers | Steps compared | Computed steps | Faults | Resizes | Low quotas | Shards retired | Upgrades | Lost or wrong |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 301fdc29 | 19, of which 12 are new | 82,083 | 7,961 | 2,345 | 730 | 198 | 58 | 84 | 12 | 0 |
| 1087a7d5 | 3, all new | 13,287 | 1,541 | 709 | 126 | 46 | 16 | 22 | 3 | 0 |
| 98c8dd5a | All 9 | 38,457 | 3,871 | 709 | 395 | 124 | 16 | 24 | 3 | 0 |

At 98c8dd5a nothing was stuck, all 26 forgeries were rejected, and seven drills had no breach. The check still ended with status 3, for lateness on MinIO with the cores about 1% idle:

- In `operated-minio-two-failures`, 14 sends waited 2.1 to 4.2 s, mostly for their ledger, as helpers failed during drains. That drill had such stalls in all five of its runs, and `operated` in one of seven. Whether they stay on cores with idle time was not tried.
- In `minio-overlapping`, one step of a backlog took 17 s. Backlogs on MinIO took up to 33 s, and in folders 2 s.

The rest was seen at 301fdc29, at load averages of 100 to 590, on 32 cores.

- **Backlogs on MinIO** took up to 154 s. In one drill, most steps were still waiting 90 s after the last fault, though they kept coming. `status` then said that the store was full, over 100 s after it had room again. At a lower load, that drill's backlog took 28 s.
- **Derived steps** came as seldom as one in 20 s, and in four drills some were still due when the check ended. Helpers compute at idle priority, which gets next to nothing on such cores. In a quieter run all came within 2 s of the last step.
- **Stalls** reached 10 s with `--failures 2`, while two helpers were dead and three drained. Some of those sends ended IN_DOUBT.
- Four reads failed while a MinIO took over the 6 s that the check allows it to start.

## Wrong guesses

Three reports were faults of the check itself.

| It reported | The cause |
|---|---|
| Up to 40 blocks were saved past a quota | A straggler was catching up. Blocks that later steps wait behind [may pass](../docs/users.md#quotas), so only the others count now |
| A rank waited for ever, with "fewer than two helpers are known to be active" | Its uplink was killed after all its token's seeds had drained. The check refreshed only the pool's file, and now does the token too. The message does not point to the seeds |
| `upgrade --finish` was refused for two minutes | A restored etcd listed four helpers of the old release that had drained since. The manual says to forget those, and the check now does when the refusal names them |

## What the check does not cover

Only the project's own tests hold these promises.

| Subject | Not checked |
|---|---|
| Sending | The brief's scale; the 300 ms that a faulty helper may add; the limit on open steps; the uplink's memory and lifetime; clocks that jump |
| Durability | Unsynced writes that a power loss drops; slow, hung or full disks of helpers; old disks; domains of several helpers; etcd of several members; how soon repair ends; a change of `failures` |
| Runs | Launchers and default runs, `close`, `salvage`, `adopt`, idle runs, timelines, two pools on one store, clones |
| Values | NaN and fill values, holes, levels, components, complex and static fields; variances, histograms, features, pictures and plug-ins |
| Deleting | `rm` and expiry beside writes, and `drop_snapshots` |
| Users | A quota that is reached gradually, the last room, shares in a burst, revoking, and who may read |
| Stores | A separate catalog, a shard that is [lost for good](bugs/agreed-manifest-names-a-lost-shard.md), restores on S3, resends after `take-over`, and upgrades from release 0.3.1 |
| Interfaces | C, C++, Fortran, ADIOS2, exports, ParaView, `status`, the dashboard, `autoscale` and installing |
