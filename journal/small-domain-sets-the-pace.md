# A small failure domain sets the pace

**Found** by an independent test of the rule that [keeps copies in two domains](bugs/copies-in-one-domain.md). With domains of 8, 1 and 1 helpers and a burst that disks limit, pausing one of the two lone helpers adds over 2 s.

**No placement can keep both promises there.** Call the large domain A, and the lone helpers b and c. Let one disk take r bytes a second, and the burst have B bytes that do not compress. Let the store be down, or no faster than a disk, as sends must bear.

1. A alone acknowledges the burst in about 2B/8r.
2. One slow helper may add 2 s. A helper whose disk is merely full of work answers just as a slow one does, so A and b together must need at most 2B/8r + 2 s, whatever b does.
3. By the same promise, A, b and a paused c must need at most 2B/8r + 4 s.
4. With three domains, every acknowledged block must outlast A. c takes nothing, so all B bytes must be on b, which takes B/r. Parity does not help: what is outside A must be enough by itself.

3 and 4 contradict each other once B/r is over 5.4 s. The argument needs only that the domains outside the largest are much slower than it once one helper is taken away. Domains of like size are not affected.

**The choice.** The pool keeps the blocks safe, and lets ranks wait: they get BUSY in time. The wait ends with c's lease, when two domains are left and copies may share one.

**Tried, and not kept.** A sender counted c out as soon as it was late, and let copies share a domain while only two domains were well. The test below then passed, in one run.
But `test_blocks_sent_while_the_small_domains_stall_outlast_the_large_one` failed: three blocks were acknowledged that A alone could hold. That is the loss which the rule was made to end, and a c that is slow but answers would still set the pace.
Making pools of two domains as strict would only move the breach to step 2.

**Test.** `test_a_paused_helper_of_a_small_domain_adds_little_to_a_burst` is expected to fail.
