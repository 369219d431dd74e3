# Prior art: SeerX and Colza

Both stage a running simulation's data on a separate set of servers, and both are called elastic. The question
was whether either one's way of routing blocks and resizing could keep Tidepool's promises. What follows comes
from reading the files named here, at the commits named; neither system was built or run.

## SeerX (`lanl/Seer`)

Read: `src/headerOnly/seer_o.hpp` at `30176f2` and at `e07722a` (the simulation's side), and
`client/src/seer_client.hpp` at `30176f2` (the reader's). The repository does not use the name SeerX in these
files. They were taken for it because they match the abstract of *A Scalable In Transit Solution for
Comprehensive Exploration of Simulation Data* (arXiv 2510.16966): several simulations, lossy compression, no MPI.

| | What the code does |
|---|---|
| Servers | Plain Yokan key-value databases. They know nothing of steps or fields. |
| View | A JSON file with a list of addresses. Each rank reads it in `loadDatabases`, which only ever appends. |
| Routing | `sendData` puts a block on database number `step % count`, so all of a step's ranks hit one server. |
| Metadata | Four small keys for each block, always on database 0. One says which database has the bytes, and the reader's `getData` follows it. |
| Compression | On the rank, with SZ3 or Blosc, before the put. SZ3 is given the block as a 1D array. |
| Saving | One blocking put with no timeout and no second copy. `sendData` returns nothing and ignores the put's status. |
| Growing | The list is read in `init`. At `30176f2` a later re-read is there in `tsDone`, commented out; at `e07722a` there is none. So new servers serve simulations that start afterwards. |
| Shrinking | Nothing in these files removes a server or moves its keys. |
| Is a step complete? | At `30176f2`, `tsDone` writes "ready" once a counter reaches the number of ranks, but the counter is a member of each rank's own object. At `e07722a` each rank writes its own "done" key. Neither looks at whether the puts succeeded. |

## Colza (`mochi-hpc/mochi-colza`)

Read: `src/DistributedPipelineHandle.cpp` at `96a4c57` (the client) and `src/ProviderImpl.hpp` at `70ffe65`
(the server).

| | What the code does |
|---|---|
| Servers | Members of an SSG group. Each hosts pipelines, which it loads into its own process with `dlopen`. |
| View | The group's member list, summed up in a hash that changes with every join or leave. |
| A step | `start`, any number of `stage` calls, `execute`, `cleanup`. All but `stage` begin with a barrier over the simulation's ranks. |
| Agreeing on the view | In `start`, rank 0 sends its hash to every server and waits for them all. If one has another hash, rank 0 aborts those that agreed, every rank reloads the group, and it tries again, with no limit. |
| Routing | `hash(dataset, iteration, block) % servers`, worked out by each rank. The hash function can be replaced. |
| Saving | `stage` hands the block to one pipeline. The framework makes no copy, and refuses any iteration but the active one. |
| Growing | A server joins the group, and gets blocks from the first `start` that sees it. |
| Shrinking | `leave` waits until none of the server's pipelines is in an iteration, and then quits. No data moves. |
| Is a step complete? | The barrier in `execute` stands for it. The server does not count blocks. |

## What Tidepool takes

- **From SeerX: ranks that never talk to each other,** and one pool for many simulations.
- **From SeerX: facts apart from bytes.** Because each block's place is written down, a reader need not know
  what view the writer had. Tidepool goes further the same way: any helper may take any block, so a stale view
  costs balance and never correctness.
- **From SeerX: keep only compressed bytes,** under a bound set for each field.
- **From Colza: route by block,** not by step, so that one step's burst spreads over the pool.
- **From Colza: a view that has an identity,** checked against the servers' own, and a block that carries its own box.
- **From Colza: leaving is a request,** which the server honours once it is safe, and analyses are loadable plug-ins.

## Why it differs

| Need | SeerX | Colza | Tidepool |
|---|---|---|---|
| A 16 GB step arrives at once | One server takes it all | Spread by hash | Spread, and admitted by grant |
| An acknowledged block outlives a helper (P1) | One copy | One copy | Two synced copies, then the store |
| A result has exactly the declared blocks (P2, P3) | Flags that ranks set | A barrier, and one step at a time | A replicated ledger, a tiling check and an exclusive create |
| A paused helper costs under 2 s (P4, P6) | Its steps block; if it is database 0, all do | Every rank waits in `start` | The rank turns to another helper, and the ledger has no leader |
| Resize in mid-step (P5) | Not for a running simulation | Put off until the step ends | At any time: growing moves nothing, and draining is a flush |
| The ranks' CPU | Pays for compression | Free | Free: helpers compress |
| A faulty analysis | Runs in the reader | Shares the server's process | Runs in a child process with limits, and the step still publishes |

Colza's barriers buy something real: the servers of a step are a fixed group that can run collective code, such
as parallel rendering. Tidepool gives that up. Its analyses must be a map and a merge, which is what lets any
helper redo any part of one ([analysis.md](analysis.md)). SeerX's choice to compress on the rank also has a real
merit, since the network carries several times fewer bytes.
