# A send from an exit handler crashed

**Found** by an independent test of the clients. A C++ program sent an array in Fortran order from `atexit`, and died of SIGSEGV.

**Cause.** `exit` destroys the main thread's `thread_local` objects before it runs handlers, and the scratch for transposing was one. The codec's working memory, which a read uses, was two more.

**Fix.** Those live under a pthread key, which `exit` leaves alone. The library's object files were searched for `__cxa_atexit` and `__cxa_thread_atexit`. What remains is used only by helpers and commands,
or is Asio's, and is destroyed after the library's last work. The search also found a static regular expression in the reader.

**Test.** `tests/writer/test_ways_out.py::test_an_exit_handler_may_send_and_read`. With the library of 598ee29 its program dies of SIGSEGV.

**Cost.** One lookup of a key for each tile or chunk.
