# A source tree that shows where code runs

## The problem

`src/` had 35 folders in one row. Nothing said which ran in a rank, which in a helper, and which only read results.
A test kept the modules in one order, but in that order a helper could include an operator's code, and did.

## Groups

The modules are now in six groups, by where they run. There were two ways to include across them.

| Option | For | Against |
|---|---|---|
| An include root for each group | No include changes, and lines stay short | `"ledger/member.hpp"` says no more than before. A rank that includes a helper's code looks like any other |
| The whole path, `"helper/ledger/member.hpp"` | An include shows where its code runs, and a test can read the group from it | Every include changes once |

We chose the whole path. It at once showed a circle: four includes led from `helper/daemon` to `operator`, and nine led back.

Moving the daemon up to `front` would have ended the circle, but a helper's own process would then lie outside `helper`.
What it took from `operator` was in fact the helper's: its folder, the check for an earlier release's votes, and the opening of etcd and the store.
Those became `helper/setup`. Folder locks, which etcd and the autoscaler have too, went to `common/pool`.

A plain order would still let a helper include a rank's code. So the architecture page lists what each group may include, and the test reads that table.

## Names

- Two classes were both `tp::Presence`, one a holder's and one a writer's, and both were linked into one program. No compiler reports that. `tp::Origin` had been the same.
  A test now looks for any type that two files define. A namespace for each group would have stopped only clashes between groups.
- A *seal* was a ledger's fence, a signature on a receipt, a finished index, an encoded manifest and a marker of shards. It is now only the fence.
- Six types were called `Turn`. They are now `Semaphore::Permit`, `Bid`, `Stint`, `DueStep`, `Assignment` and `Waiter`.

## Node

Every part of a helper gets the `Node`, so its public fields were an easy way to reach another part. We counted the classes that used each field.

| Field | Users | Now |
|---|---|---|
| `gaps` | 2 | Private to `StoreRoom`. The intake asks the depot |
| `removed` | 3 | Private to `Opener`, behind `RunWaker` |
| `published` | 2 | Owned by `Members`, and given to publishers |
| `allowances`, `report_due` | 4 | Owned by `UserReports`, which hands out a `UserMeter` |
| `traffic` | 6 | It was two things: `TrafficLog` and `StepClocks` |

So what was shared was shared by few, and constructor arguments cost little. The loop, the directory and the calls are used by most parts, and stay in `Node`.
Passing those one by one would add the same arguments to dozens of constructors, and show nothing. Whether the helper drains stays too: it is the state of the whole helper.

The traces of 250 seeds in nine modes of the simulation, about 330 MB, had the same checksums before and after.
