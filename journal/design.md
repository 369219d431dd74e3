# The first design, and where it departs from the plan

The plan was: any helper stages any block, three helpers for each run keep a Paxos register for each block, and one exclusive
create publishes a step. [prior-art.md](prior-art.md) says why neither SeerX's nor Colza's routing could keep the promises.

**The baseline** is commit `5c8f0b4c71adb47e0b8d0de54ccbb2b80a2aad2d`: the first on which the demo, the tests and
the codec's targets were all seen to pass. Its demo, on a shared 32-core machine, gave a worst stall of 0.54 s (0.43 s with a fault),
2.1 GB/s and 0.55 GB per CPU-second.

The choices below were made by argument before any code ran. Only those with numbers were measured.

## Coroutines over a given world

Protocol code had to run in a seeded simulation. The options were state machines that return lists of actions, callbacks, or
coroutines whose only inputs are inboxes. A handover or a publish is ten steps in a row with a retry at each, which reads as one function
only as a coroutine. What must be exactly right is still plain code with no waits: `ledger/acceptor`, `ledger/rules`,
`stage/offer_queue`. The price is GCC 12's habit of destroying some temporaries twice in a statement with `co_await`, so they are given
names, and the simulation runs under ASan.

## Chunks, compressed on the loop's thread

The plan took in a whole block and handed it to a worker. A block is instead cut into 1 MiB chunks, each hashed, counted and compressed
where it arrives. Raw data never leaves the cache or the thread, a helper never holds a raw block, a transfer can resume, and a reader
fetches only the chunks that it needs. A chunk delays a control message by about 0.3 ms, and a helper uses one core. The cost in ratio is
one plane in sixteen with a weaker predictor. A range-relative bound needs the block's range before its first chunk, so the rank measures
it with the digest, and the helper checks it afterwards.

## The assembler pulls

The plan had holders announce their packs. Notices can be lost, so the assembler also had to list the step's folder. We kept only the
listing: the assembler asks the holders to flush, lists, and reads the indexes. Holders then keep nothing about a pack, and can wait for
a large one without adding to the lag: 0.07 s in the first run, with 0.027 files a block at 80,000 ranks.

## The second holder asks before it writes

With a bare timer, a slow store makes every second holder write too, which doubles the load on what is already slow. It asks the first
holder whether it is still packing, and trusts a yes for up to a minute.

## One parked state

A new run, a closed run and a stopped pool all have a ledger with no members. They are one state, a snapshot in the store, and creating,
closing, stopping and resuming are all the ordinary handover. So `down` is only SIGTERM to every helper, and a scheduler that kills the
pool gets the same clean stop.

## Ledgers of two

The plan let a ledger with a dead member carry on unsealed, but said nothing of a sealed one whose third target goes silent, or of
draining one helper of three. Waiting would put commits in doubt under a single fault. Such a ledger goes to two members, who must both
vote. The [model](model.md) covers it.

## Older resends are always answered from the manifest

The plan had members keep recent digests. That is a second way to give the same answer, for a case that needs a resend and a store outage
at once, so it was left out. Such a resend is IN_DOUBT until the store is back.

## MessagePack, not generated code

Messages and stored structs list their fields once, and are the structs that the code uses. Protobuf or FlatBuffers would have added a
second type for each, and the code to convert. Fields can be added at the end.

## A wrong guess

We thought that a lease of 5 s was soon enough to replace a killed ledger member, since the other two carry on. The small demo then paused
a second member 3 s after the kill and got 7 IN_DOUBT. Members now notice a refused connection, and repair takes 0.4 to 1.0 s.
