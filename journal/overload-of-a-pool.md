# In a slow pool, senders keep their place

**Problem.** A pool that was short of CPU did not slow down in step with it: it [collapsed](bugs/starved-pool-collapses.md). In `simulate --starved-pool`, 500 private uplinks got no block saved in 20 s.
A count of the messages showed why. Nearly all that a waiting sender did was to send more, at a rate that did not depend on being answered.

| What fed on the delay | Rule now |
|---|---|
| Each waiting uplink sent two pulses a second, which alone was half of the pool's turns | A gap lasts at least 16 times the last answer, and doubles while none comes, up to 4 s. A private uplink also pulses less the longer it has waited |
| A late offer was taken back, and put at the end of another queue. Each such hedge also fetched the view | If a sound helper must have had an offer delivered, and none has spoken, the sender waits 10 s. A slow first copy of a small piece earns the second as long again |
| A question went to a third helper, and a prepare was put anew every 5 s | The same rule, and a prepare keeps its place for 30 s |
| A prepare's wait for its turn counted against its time, so a long queue let in only those that had none left | A turn has its full time |
| After 2 s of such tries, the block was placed again | Only if a holder has left the view. The commit [deals with the rest](late-holders.md) |
| A commit was hedged to helpers that read it after its attempt had ended, and voted again | Not if several helpers took longer than an attempt for its prepare |

"A sound helper must have had it" means that the machines of more helpers than may be faulty have acknowledged the bytes. A domain counts as one where the pool bears its loss. So one fault is passed as quickly as before.
With that alone, two paused helpers held a block for 10 s, which `--no-quorum` caught. So the sender also pings a further helper, and hedges after all if that answers at once. The figures below are from before that.

**Simulated.** Blocks of 500 that seed 1 saved in 20 s. Each row has those above it too.

| Change | Saved |
|---|--:|
| None | 0 |
| Pulses wait for their answers | 26 |
| The simulated loop gives votes and timers the precedence that the real one does | 187 |
| No hedge while a sound helper is silent | 214 |
| A prepare keeps its place, has its full time, and does not place the block again | 477 |
| No hedge of a commit in such a crowd, and fewer pulses from private uplinks | 500, in 16 s |

The third row changes the model, and not the product. Before it, a timer ran only when no message waited, so the helpers lost their leases. 68db1369 was not run on the new model.

**Real processes.** 16 helpers shared one core of a busy machine, and ranks with private uplinks sent 4 KB each from three others. These are single runs.

| Ranks | Program | Stall | Blocks a second | IN_DOUBT |
|--:|---|--:|--:|--:|
| 1,500 | With most of the rules | 0.8 s | 1,800 | 0 |
| 7,500 | The first four rows above, in two steps | Not ended in 36 s | 300 | Not counted |
| 7,500 | All six | 12.8 s | 590 | 36 |
| 7,500 | And the wait of 10 s instead of 5, and a slow first copy's allowance | 7.5 s | 1,000 | 0 |

**What is left.** That is 55% of the peak, and the aim is 80%. A third of the BUSY answers still name a late copy. A third of the simulated seeds have a few sends in doubt, since commits share the members' turns with all that waits.
Helpers could merge the prepares and commits of many private uplinks into one vote, but hedged twins would then outbid each other.

**Cost.** If the helper that is pinged is paused too, a block waits 10 s, or until the view changes. `status` hears of a private uplink's wait up to 4 s late.

**Tests.** `simulation.starved_pool`.
