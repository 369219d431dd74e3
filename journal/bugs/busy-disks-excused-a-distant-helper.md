# Busy disks excused a distant helper

**Found** by a sweep of `simulate --hog`. Seed 6 of 120 failed `stall_is_under_two_seconds`: a stall of 5.8 s became 7.8 s beside a helper with a round trip of 1.1 s.

**Cause.** If the first copy of a small piece took over 0.5 s, the second may wait up to three times as long, since the first holder may be the faulty one. But that holder may only have been busy, as here, where it took 501 ms.
A private uplink sends even a small piece in parts, and the longer limit held for each round trip anew. So the second copy spent 3.4 s on the distant helper, and was never late.

**Fix.** Where the sender's own link is quick, a slow first copy lengthens only the waits for credit and for the receipt. Parts on their way are judged by other links. The fault then added 92 ms to seed 6.

**A helper's second copy.** With that fix, the fault added 2,079 ms to seed 105, and 1,940 ms without it. A helper waited 0.83 s for the distant one to answer an offer, since other helpers' disks were slow too, and the rank lost its attempt.
Now a small copy for which a rank waits gets its first hedge after 0.5 s at most, if its packets are not acknowledged and the helper's own link is quick. On a link that has just filled, such a piece of up to 128 KiB may be sent once more.

**What is left.** The fault still adds 1,912 ms to seed 105, whose rank changes its bytes after BUSY. That is [the known tail](long-queue-tail.md). In no other of the 120 seeds does it add over 1.3 s.

**Test.** The two seeds, each of which failed without its fix. Neither rule has a unit test.
