# One judge for a run's ledger

**Problem.** "What follows this configuration?" had four judges: etcd's swap, the members' nomination, the store's records of members, and its claims. One function reconciled them from six places.
The remaining losses lay between them ([a lost parking](bugs/lost-parking-outranks-members.md), [a parked run forgotten with etcd](bugs/parked-run-forgotten-with-etcd.md)), the last fix for one caused a hang,
and nine of the last ten bugs came from fixes. A drain also waited for a closed run's whole backlog, 65 s for 40 steps on a slow S3, because its last members owed the publishing.

**Choice.** A run is a chain of epochs, and each names the only judge of its successor: Paxos among its members, or an exclusive create if it is parked. etcd is a hint.
[protocol.md](../docs/protocol.md#handover) has the rules. `ledger/life.cpp` is the state machine of a copy, `ledger/judging.cpp` what a driver may conclude, and `helper/duties.cpp` who does what and when. None of them does I/O.

| Design | Why it lost |
|---|---|
| The store as the only judge | No ledger would move while the store is down or full, and each create on S3 costs seven requests in turn |
| No etcd | Gossip for 1,024 helpers would replace 2,600 lines and fix no known loss |
| Mend the lost parking alone | Leaves the four judges |

## Where the first design was wrong, or more than was needed

| It said | What was built | Why |
|---|---|---|
| A quorum of accepts decides | The acceptors must suffice by the same rule as the promisers | Driver 1 has C's promise. Driver 2 decides on B and C. B is wiped. Driver 1 then "decides" on A and B |
| Promises are synced | They are not | Accepts go to the incarnation that promised. The model holds without the sync, which was a third of a handover's |
| Members carry and write all links in order | Only the highest | A parked epoch's successor always exists, since its create decided it. Other gaps harm nobody |
| Install on a quorum, and on the rest later | On all, or the name is vacant | An uninstalled member may drain, and one restart then stops the ledger. A late install also revives a dead epoch |
| Name members by a random id of their folder | By their id, with a tombstone that stays until the fellows have heard | A pool that restarts with one empty disk would have needed `forget` |
| Without an intact quorum, always read the store | Not with one intact member, none wiped, and the others listing it | Two restarts in a store outage were borne before, and must still be |
| A drainer refuses installs | Not when the pool stops | After a kill, `down` starts members that drain at once, and their complete steps need an epoch to be published in |
| The store judges after a forgotten majority | It does, at the next multiple of 10,000,000 | Otherwise the forgotten members' lineage could come back with a higher number |

The model then found two faults in the code's own shortcuts. A member that was forgotten while alive could be the one intact witness after its fellows had dropped their tombstones; it now distrusts its copies.
And accepts from members whose promise the driver had not read, which spare a round when one pauses, allowed two successors when drivers disagreed on who was forgotten.

## What the simulation and the tests found

| Symptom | Cause | Mend |
|---|---|---|
| 2 of 1,500 crowded seeds: a commit to a closing run took 2.2 s, or ended in doubt | It needed unsealed members, and parking now waits for the records | A closing epoch takes no votes, so any intact member answers |
| 2 of those: parked with a record not in the store | A pack was listed before its folder was synced | Sync each step's folder |
| 2 of those: a run was taken for another pool's | The test for "another etcd" went by a lease, and all leases had expired | The asker writes a key for the other to look for |
| 1 of 1,500 plain seeds: closed in the chain, with no mark for readers | A drainer closed a parked run directly, and left. Nobody had a duty | Every close goes through members, whose tombstones carry the duty |
| 4 of 1,000 with etcd down: old entries stayed | A tombstone that was read back did not free what it had outdated | It does |
| A killed pool on a store with no room at all could not close a run, so `rm --all` refused | Restarted members need the store to move | After 2 s `close` leaves its request in the hint. Letting the anchor drive failed: such a pool has none |
| Empty steps were no longer published after a stop | "Parked is free" left nobody to do it | The epoch says that it has a backlog, and one helper resumes it |

## The drain

With 38 of 40 steps of a closed run unpublished, on S3 at 0.1 s a request, a member now drains in 0.6 s (one trial). The script that showed the 65 s waited for the ledger to be parked before it sent SIGTERM, which no longer happens
before the backlog is published. This trial waited for the run to be closed instead. `test_the_backlog_passes_to_helpers_that_stay` fails on the last release, and also counts the manifests written.

## Costs

- A ledger of two that loses one waits for it or for `forget`. It used to move on the survivor's word and etcd's.
- A run is parked only once its records are stored. So in a full store an idle run keeps its members, sealed until a sender wants it.
- A tombstone stays for as long as a dead fellow is listed. A drainer with a given id [waits](drain-beside-a-dead-member.md) if that fellow and the store are both away.
- Closing a parked run takes a copy of its snapshot, and two helpers. A lone one refuses, and says so.

## Targets that were missed

The last two were met afterwards: see [the copy before the seal](copy-before-the-seal.md) and [opening on S3](opening-on-s3.md).

- **Size.** The lifecycle went from 5,899 lines at cbc8131 to 4,966 with this design, and not 2,000 fewer. At 1cb09d29 it has 5,648, so it is 251 smaller: the copy before the seal, two failures, moved runs and the quicker opening came since.
  The migration of earlier releases, which replaced 716 of those lines, is 1,328 more. A search for repeated code found only declarations, so what is left could go only with what it does.
  These are all lines of `ledger/`, less `acceptor`, `proposer`, `ending` and `roster*`, and of `duties`, `keeper`, `opener`, `declare`, `idle_watch`, `fellow_watch`, `left_listing`, `work_queue`, `entries`, `epoch`, `directory`, `hearsay`, `taken_runs`, `removed_runs`, `settle`, `adoption` and `claims`.
- **The largest handover.** A ledger is still sealed while all its votes are copied, so one of 500,000 stays a known issue. Neither it nor a small one's stall was timed against the last release.
- **Opening on S3.** A new run of a new simulation takes the time of 34 requests (10.1 s at 0.3 s each, one trial), against a target of 15. Four creates come in turn: the owner, the declaration, the claim that keeps earlier releases off, and the first link.
  Since only its declarer knows a new uid, the first link could be a plain write before the declaration. That was not built: a copy whose run is not yet declared could not tell a slow create from a removed run.
  A new version of the declaration would replace the claim, but would also keep earlier readers out.
