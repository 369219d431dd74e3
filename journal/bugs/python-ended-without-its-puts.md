# Python lost puts, or exited with 0, at the very end

**Found by** an independent test of the clients.

**Symptom.** The puts of a `multiprocessing` worker's thread vanished if the worker's target had returned. An exit handler that was registered before the import found the pool closed. And a loss left the status at 0
if `sys.stderr` had been closed or put back.

**Cause.** Pools were closed by a finalizer of `multiprocessing`, which runs before a worker's threads are awaited, and before older exit handlers. The status was set by making the last flush of `sys.stderr` fail.

**Fix.** In a main process that finalizer only waits for puts, and the library gives the verdict as it does for C. A loss that Python has taken from it is handed back with `tidepool_fail_at_exit`. A worker that ends with
threads still running starts one more, which waits for them and then closes its pools.

Leaving all to the library would not do: after Ctrl-C, Python ends by the signal, and runs no handler of C.

An independent test of the fix found that a `forkserver` worker forgets the finalizer if its module connects as it is imported. It is now set again when the worker starts.

Another found that a worker hung if one of its threads joined all the others, since that one and the package's waited for each other. The package's thread now takes itself off the list that `threading` shows.
A daemon thread would not do, since Python does not wait for it.

**Test.** `tests/writer/test_python_endings.py`. All its cases fail without the fix.

**Cost.** A worker that fails, and whose thread first connects after that and loses a block, exits with 120 instead of its own status.
