# A thread that was far ahead got an error, and lost its puts

**Found** by an independent test of the clients. One thread reached the limit on open steps while another computed for 15 s. It was told that step 0 could not be published, and its waiting puts were dropped.

**Cause.** A lone process that was blocked was taken to be deadlocked, whatever its other threads did. The verdict then became the final answer to each refused block.

**Fix.** The verdict ends a wait, and no longer touches a put. It is given once, and the next caller needs the pool's word again. A lone process gets it only if it has skipped
the step, or is closing its last connection. Except in that case, every living thread that has sent to the run must be waiting too. That holds for the ranks of a launch as well.

Keeping the puts made a new deadlock: they could fill the buffer, and keep out the block that they wait for. So a block of an earlier step passes them. At first it was copied, beyond
`buffer_bytes`. Now `put` sends it from the caller's memory, and returns once it is saved. That takes an attempt of up to 2 s, so a put with a shorter timeout only times out.

**Test.** `tests/writer/test_taken_puts.py`: the tests of a skipped step and of a thread that is far ahead fail on 598ee29. A third fills the buffer.

**Cost.** The buffer holds one block more only if such a put is in doubt as its timeout ends: it can then be neither called "not taken" nor left with the caller.
A process that skips nothing, never sends some block, and has a thread of its own that is not idle, now waits at the limit and names the block each minute. It fails only in `close`.

**What failed.** The first version still gave the verdict while the put that filled the gap was on its way. It now counts only while every waiting put is beyond the limit.

An independent test of the fix found three more faults. A close on another thread still counted as the process's last word, and dropped puts; now only the main thread's does. And a process that skipped nothing, or
had an idle worker, waited for ever. Both now get the error once `/proc` shows that every other thread is in a wait with no timeout. The same file tests all three. The test of the close
fails on 598ee29. Those of idle threads pass there, and fail if the look at `/proc` is taken out.

That left every MPI program waiting, since MPI's threads sleep with a timeout. A thread whose start routine lies in MPI or OpenBLAS now counts as idle, and the ranks of a default run that all wait for a block which none sends
get the error too. The first try took any address in glibc's descriptor of the thread for that routine, and found one of the program's data.

**What is left.** A thread that owns whole steps, and has sent nothing yet, cannot be told from one that never will. The other thread, which has skipped those steps, then gets the error, and loses nothing.

Nor can a busy thread that will send the missing block be told from one that will not: up to its first put, the two programs are the same. The same holds for a thread that has sent, and is at work while another waits past a
skipped step. Any time limit would fail a correct job that computes for longer, which was this very bug. So the waiting thread names the block, and gets no error until the other is idle or has ended.
