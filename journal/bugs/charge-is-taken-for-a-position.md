# Charge is taken for a position

**Found by** a tester of the exports.

**How it shows.** VTK and ParaView place particles by a column `Z` although the table has `z`, and likewise for `X` and `Y`. There is no warning.

**Cause.** Position columns are matched without regard to case, and `Z` sorts first.

**Fix.** A lone capital comes last, and places nothing beside a lone small letter or two other places.

**Test.** `test_particles_are_placed_by_z_and_not_by_their_charge`.
