# Export drops steps with only fine levels

**Found by** a tester of the exports.

**How it shows.** A VTK export leaves a refined field out of the steps that have only its finer levels. It says that it wrote four steps, and the series has two.

**Cause.** A field counts as present only in steps that have its coarsest level.

**Fix.** AMR has a field in every step that has any of its levels. In the export and the plug-in, the last coarsest level before that step places them.

**Test.** `test_a_step_with_only_a_fine_level_has_it_in_its_place`.
