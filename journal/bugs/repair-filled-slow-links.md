# Repair filled slow links, and outlasted its promise

**How it shows.** In `simulate --resends --failures 2`, on links of 4 MB/s, blocks were still exposed after the time that P1 allows in 3 seeds of 160.
c3b9de9a, given the same plot, failed 8 of 160, and 1 of 160 with one failure. So repair from the sender did not bring it.

**Cause.** Each helper began with 16 MiB of repairs, and a fetch needs no credit. The links dropped frames, and answers to ARE_YOU_THERE took over a second.
Sound helpers were then taken for missing. Their stripes seemed beyond repair, so those were copied and all their records fetched, which filled the links further.
A stripe that had lost two records also read the other four twice.

| Change, with senders that keep nothing | Seeds that failed, of 96 | Repairs that took 85% of their time or more, of about 160 |
|---|--:|--:|
| None | 5 | 10 |
| No helper is suspected for 4 s. This only shows the cause, since it would notice a real loss late | 0 | 11 |
| An answer to a fetch or a copy counts as a sign of life | 4 | 10 |
| A suspect is still asked for its records | 6 | 13 |
| A stand-in waits 3 s | 6 | 10 |
| Two records are rebuilt from one read of the others | 4 | 8 |
| The window begins at 1 MiB, with small jobs | 0 | 1 |
| **The last two together** | 0 | 0 |

In 400 other seeds, the small window alone failed once, and the two together never. With the small window only for rebuilds, and not for copies, three failed.

**Fix.** The window begins at 1 MiB, and a job takes an eighth of it, from 0.5 to 4 MiB. The window still doubles with each round of jobs until a queue forms.
Two records are rebuilt together. With [a rarer bug](parities-of-two-stripes.md) fixed too, 800 seeds of the plot passed, and 480 with senders that keep nothing. What the smaller start costs on fast disks and links has not been timed.

**Test.** `Repair.OnSlowLinksNoSoundHelperIsTakenForMissing`, `Repair.TwoLostRecordsOfAStripeAreRebuiltFromOneReadOfTheOthers` and `simulation.resends_for_two`. The loss has not been shown on real processes.
