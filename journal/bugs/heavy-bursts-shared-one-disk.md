# Seven pools' bursts shared one disk

**Found by** CI.

**How it showed.** Four cases of `test_bursts_while_the_pool_is_resized_and_a_member_is_faulty` failed in one run. In the one whose output was kept, a block took 2.6 s against a limit of 2.

**Cause.** The test holds a block's whole stall to 2 s, which is right if one helper is faulty and the others can bear the load. Slow tests start first, so seven of its cases, of a gigabyte each, ran beside nine soaks on one disk.
The load average was 162 on 32 cores. The healthy helpers logged 0.2 to 1.0 s for writing a manifest, so all were about as slow as the one whose syncs the test delays by 0.3 s. Why that machine's disk was so slow is not known.

**The product has not got slower.** All twelve cases ran on an idle machine of 32 cores, alternately with release 0.3.0, three times each. None failed, and each run wrote 8 GB.

| Worst stall of a run | 0.3.0 | edb1071b |
|---|---|---|
| Twelve at once | 0.49, 1.05, 1.04 s | 0.63, 0.49, 0.95 s |
| Three at once | 0.46, 0.74, 0.41 s | 0.55, 0.38, 0.44 s |

**Fix.** The cases run one at a time, with nothing beside them. Their load, faults and limits are as before. It adds about two minutes to CI.
A failed fault test now also says how long the disk's slow syncs took in all. It named only those of over 0.3 s, and here there were none.
