# The reader for ParaView transposed a finer level

**Found by** the tester of readers and exports. Level 0 was put with `axes=("x", "y")` and level 1 with no names. Its patch lay elsewhere than in the export.

**Cause.** The reader took each level's directions from that level's own names.

**Fix.** It takes them from the coarsest, as the export does.

**Test.** `test_a_finer_level_has_the_directions_of_the_coarsest`.
