# A thread that was far ahead got an error, and lost its puts

**Found** by an independent test of the clients. One thread reached the limit on open steps while another computed for 15 s. It was told that step 0 could not be published, and its waiting puts were dropped.

**Cause.** A lone process that was blocked was taken to be deadlocked, whatever its other threads did. The verdict then became the final answer to each refused block.

**Fix.** The verdict ends a wait, and no longer touches a put. It is given once, and the next caller needs the pool's word again. A lone process gets it only if it has skipped
the step, or is closing its last connection. Except in that case, every living thread that has sent to the run must be waiting too. That holds for the ranks of a launch as well.

Keeping the puts made a new deadlock: they could fill the buffer, and keep out the block that they wait for. So one block of an earlier step may pass them.

**Test.** `tests/writer/test_taken_puts.py`: the tests of a skipped step and of a thread that is far ahead fail on 598ee29. A third fills the buffer.

**Cost.** The buffer may hold one block more in that state. A process that skips nothing, never sends some block, and has a thread that is not idle, such as MPI's, now waits at the limit and names the block each minute. It fails only in `close`.

**What failed.** The first version still gave the verdict while the put that filled the gap was on its way. It now counts only while every waiting put is beyond the limit.

An independent test of the fix found three more faults. A close on another thread still counted as the process's last word, and dropped puts; now only the main thread's does. And a process that skipped nothing, or
had an idle worker, waited for ever. Both now get the error once `/proc` shows that every other thread is in a wait with no timeout. The same file tests all three.

**What is left.** A thread that owns whole steps, and has sent nothing yet, cannot be told from a thread of OpenBLAS or MPI that never will. The other thread then gets the error, and loses nothing.
