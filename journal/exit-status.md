# Failing a compiled program that lost a block

A C, C++ or Fortran program that never closed its pool exited with 0 when its last put was refused, or when it gave up on a pool that was
down. Only standard error said so, and a job script reads the status.

| Option | Why not |
|---|---|
| `_exit` or `abort` in the exit handler | Skips the other handlers, and the flushing of C streams and Fortran units. |
| Register the handler when the library loads, so that it is last, and `_exit` there | It would wait for puts after the libraries' destructors have run. |
| Fail in `tidepool_free` | The program may have hours of other work left. |
| **Call `exit(120)` again from the handler** | Chosen, and the only one built. |

ISO C leaves a second `exit` undefined. glibc supports it on purpose: it runs the remaining handlers and uses the last status
(`__run_exit_handlers` in `stdlib/exit.c`). The library already needs glibc for `on_exit`. `tests/client/test_exit_status.py` checks that
a program's own handler runs, and that its buffered output and Fortran files arrive. 120 is what the Python package already used.

A program that was handed the error keeps its own status: `close` or `flush` returned it, or an exception with the same code is
unwinding as the pool is dropped. Python used to excuse any Tidepool exception, so a caught `InvalidBlock` could hide an earlier conflict.
It now has the same rule.

Writing the tests showed one more silent loss: a put made in an exit handler that ran after the library's was never waited for. Any call
now registers the handler again.
