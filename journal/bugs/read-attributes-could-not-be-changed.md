# Attributes that had been read could not be changed

**Found by** a tester of the connectors.

**How it showed.** A program that read its restart file, and then wrote through the same IO, died when it updated an attribute.

**Cause and fix.** The engine's reader defined attributes as fixed. They are now modifiable, as BP5's are.

**Test.** `test_an_attribute_that_has_been_read_may_be_changed`.
