# After a shrink, machines that were switched off stalled ranks

**Found** by an independent test of resizing. 32 helpers shrank to 4, the leavers' machines dropped packets, and ranks with the old view waited 5 to 6.4 s in a healthy pool.

**Cause.** When a copy and its hedge both met silence, the sender took the pool for overloaded and waited 5 s. It asked for the view from three helpers at a time, mostly of the same old view. Votes waited 5 s on three dark machines.
An uplink that was killed during a commit left its successor to do all that within the commit's 0.9 s, so one fault gave IN_DOUBT.

**Fix.** A kernel accepts a connection however busy its helper is, so a link that is still connecting tells a dark machine from a slow one. Such a copy goes on at once and earns no longer wait, and such a call does not count among the three.
The fetch of the view then connects to 4, 20 and 84 addresses, 0.15 s apart, and asks the first that accepts. A new view ends the copies and pauses that were owed to the old one.

The simulation showed two more causes. A helper whose relays have gone dark lags for a second or two, and was asked for the view again and again; the next fetch now asks another. And after etcd was restored,
an uplink with one helper left refused every view for ever, since the versions had gone back.

**Tests.** `simulate --dark` shrinks 32 to 96 helpers to an eighth, and kills an uplink in half of those seeds. Before, 68 of 100 seeds stalled and 13 ended in doubt. After, the longest stall of 1,000 seeds was 1.5 s.
`tests/faults/test_dark_machines.py` has real machines, and failed only now and then before. `tests/place/pool_calls_test.cpp` has the rules.

**Cost.** Up to 96 connections for a moment, only when a machine does not answer. A helper whose listen queue overflows looks dark too.

**Wrong guesses.** At first each of those addresses was asked for the view. On a link that drops packets they were all alive, and their views filled the way back.

**Not taken.** Fetching the view whenever a link closes sends every uplink to the few helpers that stay, in the midst of the shrink, for a view that is soon old again.
