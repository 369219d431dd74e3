# Attribute keeps its first type

**Found by** a tester of the connectors.

**How it shows.** An ADIOS2 reader gets an attribute in its first type, so 0.5 reads as 0 if it began as an integer. BP5 gives the later type.

**Cause.** `bindings/adios2/stored_form.cpp` goes by the type that was recorded first.

**Fix.** Every attribute gets a note of its type, and so does every variable of one byte, which may have been a `char`. The reader also defines an attribute again if only its type has changed.

**Test.** `test_an_attribute_is_read_in_its_latest_type`.

**Cost.** About 40 bytes and its name for each attribute, once.
