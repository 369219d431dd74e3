# A disputed attribute keeps its earlier value

**Found by** a tester of the connectors.

**How it shows.** If writers disagree on an attribute's new value, every reader gets the one from an earlier step. The writers get an error.

**Cause.** The assembler drops the disputed change, and an attribute holds until the next one.

**Not fixed.** It needs a stored entry that ends an attribute, which the format lacks. That has not been tried. `test_a_disputed_attribute_does_not_keep_its_earlier_value` is expected to fail.
