# Repair shares the links with a burst

**This design is not in the product.** [Repair from the sender](repair-from-the-sender.md) is. Commit 2e3529d3 has this one. It was reverted because [it left blocks exposed for longer than P1 allows](bugs/repair-yields-past-its-promise.md).

**Problem.** On 25 machines, the loss of one of eight with helpers doubled a burst's stall. `./run bench peak-faults-small` shows the same on one machine: a kill halfway through a burst of 10 s added 4.9 s.

## The roofline

A domain that is lost after a time t holds what its link took in t. Each of its records takes five fetches and a copy, and each of its parities six copies. Seven links share that, so repair needs 0.86 t of every link.
No order of work avoids those transfers while the sender no longer has the record. They fall into the stall, or they come after it, and blocks are exposed for that much longer.

## The rule

While new blocks press on a helper, its repair gets a tenth of the bytes that they do, in at most three small jobs, after a head start of 0.25 s. It does not yield for more than 10 s, while the store fails, or in a drain. A job that goes three times as fast as new blocks come has found a link with room, and is not counted.

Three things follow from that:

- Exposed records are written at once only when repair no longer yields. Before, one lost partner had the helper write its whole step.
- The rebuilding for the store leaves those stripes to repair. Otherwise it does the same work at full speed.
- After the burst, write-back takes a stripe's other records before repair has fetched them. Their holders therefore keep them for a while, as *loans*.

## Trials

`simulate --peak`, 16 seeds. The seeds that ended in doubt are left out of the times.

| Change | In doubt | Added stall, mean and most | Exposed, mean |
|---|--:|--:|--:|
| Before | 5 | 1.0 and 2.4 s | 5.7 s |
| Only: exposed records yield to intake | 7 | 1.3 and 3.6 s | 5.5 s |
| That, and a tenth of the links whenever intake is pressed | 5 | 0.7 and 1.5 s | 5.5 s |
| And a parity's holder counts answers from the vote on, not from each question | 4 | 0.9 and 2.5 s | 5.5 s |
| And intake counts as pressed for a second, with loans and one rebuilder | 0 | 0.2 and 0.9 s | 6.2 s |

Real processes, eight domains, a kill at half of the burst. These are single runs on four cores of a busy machine. Without the victim the stall was 9.7 to 10.2 s, and the step was visible after 19 to 20 s.

| Design | Stall | Visible after | Exposed for |
|---|--:|--:|--:|
| Before | 15.1 s | 23.8 s | 4.9 s |
| A tenth for copies of broken stripes, and their records written at once | 13.1 to 13.9 s | 22.5 to 24.2 s | 10.3 to 11.5 s |
| The same, and write-back yields | 11.0 s | 35.9 s | 21.6 s |
| A tenth for rebuilding, with loans | 13.5 s | 21.7 s | 16.0 s |
| And pressed for a second, and one pack at a time beside repair | 9.8 s | 31.6 s | 21.6 s |
| Without that limit on packs, and one rebuilder | 9.7 to 10.1 s | 27.4 to 29.9 s | 11.6 to 16.6 s |
| **And fetches wait while their link answers** | 9.8 s | 23.4 s | 19.1 s |

With the last, a cut at 70% gave 9.7, 29.3 and 17.1 s. After write-back had learnt to place packs late, the same code gave:

| Fault | Stall | Visible after | Exposed for |
|---|--:|--:|--:|
| None, and seven domains | 10.0 s | 18.5 s | |
| A pause at 30% | 10.4 s | 20.5 s | 13.6 s |
| A kill at 50% | 9.9 s | 21.1 s | 16.2 s |
| A cut at 70% | 10.5 s | 29.3 s | 18.4 s |

With 19 domains, one kill at 50% added 2.1 s to a stall of 13.9 s, and 1.8 s to the time until the step was visible. That misses the aim, and was not traced.

## Wrong guesses

- That packs are free, since they leave on the idle direction of the link. They fill its queue, credit and progress wait there, and senders fell to 60% of their pace.
- That a share is enough. Senders falter for a moment when a helper goes, and in that moment repair started its whole window, which was seconds of the link.
- That a store with no finished write for 5 s is stuck. On slow links four large packs take longer, and the share was then off.
- A fetch had 2 s, however many were queued on its link. The reset that followed failed the others, and each of their stripes was then copied and had all its records fetched.

## Not built

| Option | Why |
|---|---|
| Write a rebuilt record once | It [saves a write](repair-never-waits-for-the-store.md#the-same-case-with-parity) and no transfer, and links are the limit here |
| Stripes wider than six | With four domains for each record that needs 28 domains. It makes every rebuild dearer, and the second parity's code holds only eight records |

## What is left

**Blocks are exposed three to four times as long as before, and the step is visible 2 to 11 s late.** After the burst, repair and write-back share the helpers' outgoing links. Full queues there make helpers suspect each other, and an assembler that waits 5 s asks the parities' holders for records that are not lost.
The cure for both is a repair from the sender, which needs one transfer for six and none from a helper.
