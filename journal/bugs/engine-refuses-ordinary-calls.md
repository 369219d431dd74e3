# Engine refuses ordinary calls

**Found by** a tester of the connectors.

**How it shows.** The ADIOS2 engine throws if a Python stream writes before `steps()`, a value is put twice in a step, or an array grows within one, as in WarpX's back-transformed diagnostic. BP5 takes all three.

**Cause.** `BetweenStepPairs` is always false for this engine, and `bindings/adios2/writer.cpp` refuses the other two.

**Fix.** The engine sets ADIOS2's own flag. It holds values, and arrays without constant dimensions, until `EndStep`, and gives each the value or shape of its last `Put`, as BP5 does.

**Tests.** `test_random_calls` and `test_a_stream_may_write_before_its_loop_over_steps`.

**Cost.** Such an array is copied twice, and a rank holds a step's worth of them, as with BP5. They no longer leave before `EndStep`. This has not been timed. Ranks must still agree on the last shape.
