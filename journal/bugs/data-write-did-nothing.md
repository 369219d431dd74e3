# `PerformDataWrite` did nothing

**Found** by the tester of the connectors: 1, 2, 3 through one buffer was published as 3, 3, 3.

**Cause.** ADIOS2 passes that call to no plug-in, so deferred arrays were read later.

**Fix.** The engine's object gets a copy of its table of virtual functions, in which that call is `PerformPuts`. Copying at `Put` would have broken programs that fill an array afterwards, as the manual allows.

**Test.** `test_a_deferred_array_is_read_at_a_data_write`.

**Cost.** One more reliance on ADIOS2 2.12's layout, which is checked by the symbol's name.
