# VTK exports replaced attributes, and could be malformed

**Found** by an independent test of the results. Attributes named `time` or `step` vanished, and U+FFFE or U+FFFF in a name broke the XML.

**Cause.** Labels and attributes share one list of names, in which the last won. XML cannot hold those two characters.

**Fix.** A name that is taken gets underscores, and the two characters are percent-encoded.

**Test.** `test_vtk_keeps_attributes_whose_names_are_taken_and_writes_well_formed_xml`, which fails without the fix. It cost nothing.
