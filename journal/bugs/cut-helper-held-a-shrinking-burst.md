# A helper that was cut off added over 2 s to a burst in a shrink

**Found** by seed 23 of 120 of `simulate --shrink`. Most of a pool of 21 drains as a burst begins, and another helper is cut off. A private uplink's block then waited 5.5 s, where the slowest took 3.3 s without the fault.

**Cause.** In the trace, the uplink offers its second copy to the helper that is cut off, and waits 1.6 s for an answer. By reading, `Routes::late_after` allows that long because the other helpers are slow too.
It then makes no offer for 1.4 s more. Two helpers had been slow to fail, this one and a drainer, which counts as an overload, and the pause after that is as long as the last failure took.

**Fix.** A kernel answers a connection however busy its helper is. So where the sender's own link is known to be quick, a machine that has not answered is late after 0.5 s, whatever others take. That bounds the pause too.

**Test.** `AnOverloadDoesNotExcuseAMachineThatTakesNoConnection`.
