# Engine refuses ordinary calls

**Found by** a tester of the connectors.

**How it shows.** The ADIOS2 engine throws if a Python stream writes before `steps()`, a value is put twice in a step, or an array grows within one, as in WarpX's back-transformed diagnostic. BP5 takes all three.

**Cause.** `BetweenStepPairs` is always false for this engine, and `bindings/adios2/writer.cpp` refuses the other two.

**Not fixed.** `test_the_engine_takes_the_ordinary_calls_that_bp5_takes` is expected to fail.
