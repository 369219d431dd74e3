# The simulation's oracle, without etcd

## The problem

The simulation took a run's entry in etcd for the truth about its ledger. After a restore that entry is wrong, so several checks were relaxed for every configuration that a restore had touched:
just where the losses were. With epochs, etcd decides nothing at all.

## The choice

The oracle keeps its own chain. There were two ways to fill it.

- **Work out what is chosen from the disks alone.** That is exact for a quorum of intact members. With restarted or forgotten members it depends on what the driver heard, so the oracle would have
  had to repeat the driver's rule, and would share its mistakes.
- **Hold every claim to account.** A link enters the chain when any journal entry, message, file or hint treats it as decided. It must follow the newest link, and its judge must have synced it.

It does both: the first for an intact quorum, so that a decision counts even if its driver dies, and the second for the rest. It has no notion of a restore.

## What the planted bugs showed

A broken rule seldom ends in a fork. Dropping a tombstone too early, and draining before anyone carries the link, each survived 400 seeds while only outcomes were checked.
`link_is_kept` checks the disks at that moment instead, and caught them at seeds 1 and 34. In the same way `link_has_its_judge` catches a bare quorum of accepts at seed 1, where a fork would need two drivers and an old disk.

A driver that skips the store survived 400 seeds of `--restores`. It needs released entries to come back without the later ones, on several members at once, and the fake journal tossed a coin for each entry.
`--restored` now brings back just those that were held at the backup, in half of its seeds. It caught the bug at seed 67.

Two bugs survived 400 seeds and were left out: installing a dropped copy again, which the directory's newer epoch retires at once, and adopting the lowest accepted ballot.
No seed found the fork through an unheard member that the [model](model-of-the-epochs.md) found, though 3,000 seeds of `--rivals` ran on code that had it.

## A cost that it showed

A member whose disk loses its copy may drain before it hears of the epoch. If another member then restarts, the ledger waits for `tidepool forget`. That happened in 2 of those 3,000 seeds.
Nothing is lost, and the simulated operator now does what the message says.
