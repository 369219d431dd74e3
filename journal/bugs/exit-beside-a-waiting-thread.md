# An exit hung beside a thread that waited to put

**Found** by an independent test of the fixes to the clients. A signal handler called `exit` during a `put` that waited for room, and an exit handler joined another thread that puts. The process never ended.
Nor did one end in 25 s beside a thread that looped on `send` or `put_within(0)`; 598ee29 mostly ended within 9 s.

| Cause | Fix |
|---|---|
| The interrupted `put` kept its place in the line for room, or the room for its copy. The program's exit handler runs before the library's, so nothing could free them | Both are claims that lapse after 3 s (`RoomClaims`). A call that still waits renews its place twice a second |
| A put gave way to an exit only for as long as its own timeout, so `put_within(0)` kept the buffer full | It gives way whatever its timeout |

Answering such a put with a timeout was not chosen: a thread that takes that for a failure would end a sound job with an error.

**A wrong guess** was that `send` must give way too. With 1 to 16 threads that loop on it, 24 of 24 exits already ended within seconds, so that change was taken out again.

**Tests.** The last two in `tests/writer/test_signals.py`. Their cases fail without the fixes, but for that of `send`.

**Cost.** A copy that takes over 3 s no longer counts against the buffer, which can then be exceeded by one block for each thread. During another thread's exit a put can outlast its timeout.
