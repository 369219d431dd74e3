# An exit hangs beside a thread that waits to put

**Found** by an independent test of the fixes to the clients. A signal handler called `exit` during a `put` that waited for room, and an exit handler joined another thread that puts. The process never ended.
Nor did one end in 25 s beside a thread that looped on `send` or `put_within(0)`; 598ee29 mostly ended within 9 s.

**Cause,** from reading. The interrupted `put` keeps its turn among those that wait for room, and the looping calls do not give way to an exit.

**Open.** No fix was tried, and it has no test.
