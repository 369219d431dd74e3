# Modelling the protocol

## The problem

The first design was checked for one register with three members. The code then gained ledgers of two, parking, forgotten
members and a floor for releasing journal entries, and nothing had ever checked sending, truncation or write-back.

## Choices

**Four models rather than one.** The ledger alone has 3.5 million states with two proposers, two drivers and no fault, and 55
million with one bad disk. Multiplying that by steps and packs was not tried. Each model takes the others' conclusions as given,
so a fault that lies only between two of them is left to the seeded simulation.

**No channels.** A request and its answer are one atomic step that may come at any time or never. Messages that matter when
they are late or repeated (Accept, Install, Published, Stored) stay deliverable for ever, as a bit. So one Accept also stands
for a COMMIT that any number of helpers repeat. No version with channels was built.

**Faults one kind at a time in CI.** With one driver, a restart gives 0.46 million states, a bad disk 1.2 million, and both 5.0
million. Several small searches cover each pair of features for less than one search of them all.

## What it found

The handover after an operator has forgotten two or three members took the count of published steps from the members that were
left. If they lagged, or there were none, the new ledger waited for ever for the votes of a step that was already published.
This came up while writing the truncation model's handover, and a real pool then showed it: with all three members forgotten
after step 0, step 1 was acknowledged and never published. Commit 1e09865 counts the store's manifests in that case, and
`DROP=FORGETTING_READS_STORE` is the old behaviour.

The other departures held. In particular the winner of the swap may have offered another snapshot than the one in the store:
every sealed reading is a valid one, so it matters only that the file never changes (`DROP=FIRST_SNAPSHOT_COUNTS`).

## Wrong guesses

- Discarding a sealed member early looked harmless with one driver, which has already read that member. It takes a second driver
  and a bad disk to lose a vote. Overwriting a snapshot takes three drivers. A switch with no counterexample may only mean that
  the bounds are too small.
- `send` with two ranks and four ballots was meant for the larger search, and was stopped unfinished at 24 million states and 2 GB.
