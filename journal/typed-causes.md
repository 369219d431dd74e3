# Whoever refuses says why

## The problem

`status` sent operators to the wrong part in three common overloads:

| Fault | It said | Why |
|---|---|---|
| Another program fills the helpers' disks | "the store is slow, full or down" | One text served for every lack of staging space |
| The helpers' links are full | "the link to the helpers is full", for which the manual said that more helpers do not help | That was the sender's text for any wait that nobody had explained |
| One shard is slow, full or unwritable | Mostly nothing | Packs go around it. The check tried one shard at each look, with a file that fits where a pack does not |

A run's only writer that hung or died in a small step did not show at all, since a writer keeps such a step to itself until it ends it.

## The design

`Error` has a `cause`, which crosses the wire with its code and its words. The helper that refuses sets it, from what it knows then. The sender passes it on in its pulse, and the operator's side only shows it. Metrics have the kind as their label, where they had words with addresses in them.

**Links.** No one party knows whose link is full.

| Option | Verdict |
|---|---|
| The sender pings a helper that it does not send to | If all helpers' links are full, every ping is slow, as with its own. Not built |
| Compare bytes with each interface's speed | Caps by a hypervisor, a switch or `tc` do not show there. Not built |
| The helper that gets a pulse pings a fellow on another machine | Chosen. The pulse's round trip crosses both links, and the ping only the pool's. It costs four pings a second at most, and only while a rank waits for no known reason |

The first version went by the last ping alone. With the helpers' links full it blamed the ranks' link in one run of four, since that ping had fallen between two bursts. So the helper now gives the mean of its last 4 to 16 pings. With three helpers and links capped at 8 Mbit/s, on a busy machine, three runs of each gave:

| Full link | The pulse's round trip, ms | Mean ping among helpers, ms |
|---|---|---|
| The ranks' | 3 to 141 | 1 to 2 |
| The helpers' | 1 to 230 | 103 to 160 |

If neither time shows a queue, or all helpers are on one machine, the cause is `in_transit` and blames nobody. A link that drops packets and never queues them ends there too.

**Shards.** Two sources are joined, since each misses something. The check writes to every shard side by side, and asks for a pack's room to be left, so it is steady on an idle pool. Each helper reports how its last pack to each shard ended, which shows a proxy that refuses only large bodies, and a slow link. A shard is slow only if most of its recent writers found it late, and most shards are not. One late pack is chance.

**Begun steps.** The first writer tells the pool of a step that has been open for 50 ms, and the ledger's members keep that in memory.

| Option | Verdict |
|---|---|
| Every writer tells, at every step | As many messages again as the endings. If any writer ends the step, the ledger knows anyway |
| A vote in the ledger | It would outlast a restart, but costs a sync for each step and a new format, for what is only shown |
| Alert when a writer's link closes without `finish` | Jobs that go on in a later job end so too. And it misses a writer that hangs |

## What is left

- The rank's program gets the cause in words only. No public function gives the kind.
- A writer that dies within 50 ms of beginning a step, or between steps, leaves a run that looks idle. So does one whose ledger's members have all restarted since.
- The first step of a run has no usual time, so one that stays open for 30 s with nothing sent is an alert.
- Releases are compared by their version, so two builds of one version look alike.
