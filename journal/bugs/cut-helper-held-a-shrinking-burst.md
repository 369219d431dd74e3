# A helper that was cut off added over 2 s to a burst in a shrink

**Found** by seed 23 of 120 of `simulate --shrink`. Most of a pool of 21 drains as a burst begins, and another helper is cut off. A private uplink's block then waited 5.5 s, where the slowest took 3.3 s without the fault.

**Cause.** In the trace, the uplink offers its second copy to the helper that is cut off, and waits 1.6 s for an answer. By reading, `Routes::late_after` allows that long because the other helpers are slow too.
It then makes no offer for 1.4 s more, and says that the machine does not answer. That second wait was not traced.

**Not fixed,** and no fix was tried. Release 0.3.1 passes its own 120 seeds, but they are other draws, so it is not known whether the bug is new.
A kernel answers a connection however busy its helper is. So where the sender's own link is known to be quick, an overload should not excuse a machine that has not answered.

**Test.** The seed is in `tests/simulation/expected_failures.txt`.
