# An ADIOS2 `Close` failed in an outage

**Found by** a tester of the connectors.

**How it showed.** With the pool down for 20 s, `Close` threw though every step was saved. The run stayed unfinished, so readers got no `EndOfStream`.

**Cause.** `finish` gives up after 10 s and is to be called again, which a program cannot do through ADIOS2.

**Fix.** The engine calls it until the pool answers.

**Test.** `test_closing_outlasts_an_outage`.

**Cost.** `Close` waits as long as the outage lasts, as it did already for an unsaved step.
