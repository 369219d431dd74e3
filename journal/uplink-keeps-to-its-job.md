# An uplink keeps to its job's share of a machine

**Problem.** An uplink called `setsid` to lose its terminal, and took every core because its first rank might be pinned. Linux shares cores between sessions first, so on a busy machine each uplink
weighed as much as a whole job, or as all the helpers. It also ran on cores that `taskset` had kept from its job. With 60,000 ranks on 12 cores beside their pool, that gave 75,000 to 147,000
[IN_DOUBT](commits-in-doubt-in-the-full-crowd.md). Trials gave 56 without `setsid`, and none on the ranks' cores.

**Chosen.** It gives its terminal up with `TIOCNOTTY`, and stays in the session. Its own process group already keeps the job's signals from it. As each rank connects, it adds that rank's cores to its own.

**Not chosen.** Keeping the first rank's cores, since under MPI that is one busy core. The launcher's cores, since it is often not pinned at all.

**Evidence.** `tools/swings.py` with 12,800 ranks on six busy cores had no IN_DOUBT in two runs, with `--sizes 12 48 12` and `--sizes 12 24`. In the first, other work on the machine made steady steps differ by over 2 s.
`test_it_has_the_cores_of_its_ranks_and_no_share_of_the_machine_beside_theirs` guards both rules.

**Cost.** Where ranks outnumber their cores, the uplink waits its turn among them.

**Left.** A rank that has waited for 100 ms gets a beat every 200 ms. It leaves a silent uplink after 500 ms, so fewer would need a sign of life in shared memory.
