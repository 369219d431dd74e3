# Leads on links and repair

| Lead | Outcome |
|---|---|
| In a pool of three with one helper unable to write, a drain waited 52 s | [Reproduced](bugs/drain-beside-a-disk-that-takes-no-writes.md) if it is that helper's disk. If it is only its mount of the store, the drain takes 0.3 s |
| Blocks of 4 KB from private uplinks were not forced in the other plots | Eight seeds each of `--hog` and `--shrink` passed so. That is too few to refute it. `--lost-uplink` has only shared uplinks |
| The case of a repaired copy that was not repaired again has lost its trigger, since its blocks now get parity | `EachRecordThatHadParityIsRepairedAgain` loses six helpers in turn, each the one that the last repair gave most. It passes |
| With `--failures 2`, two paused helpers add 1.0 to 1.5 s | Not reproduced on the simulated clock: in 12 seeds, two paused helpers of ten added at most 7 ms to a burst of 0.8 s that one link limits. It is within the 2 s that two faults may add. [Hung disks](bugs/stripe-waited-for-a-hung-disk.md) had a cause that a pause does not share |
