# A sender waited for the one helper that did not rest

In seed 17 of `simulate --hog`, a slow disk added 2,013 ms to an overloaded burst. For its last second, one uplink offered its second copies only to the faulty helper, which refused each. The sound helpers that could have taken them had been late, and so rested.

The first fix turned to resting helpers only if the whole pool had too few that were well. It changed nothing, probably since the well ones already held the first copies. The rule now counts the helpers that could take this copy: if those that are well are all busy and could all be faulty, and more rest than can be faulty, a resting one is asked.

The seed's fault now adds 1,432 ms, which is the most of 120 seeds.
