# Attribute keeps its first type

**Found by** a tester of the connectors.

**How it shows.** An ADIOS2 reader gets an attribute in its first type, so 0.5 reads as 0 if it began as an integer. BP5 gives the later type.

**Cause.** `bindings/adios2/stored_form.cpp` goes by the type that was recorded first.

**Not fixed.** It has no test yet.
