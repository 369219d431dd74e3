# Adding a fill value at the upgrade can strand a half-built step

**Found** by a tester of upgrades. Under release 0.3.0, one writer had ended a step with a lossy field that has a `missing_value` and no fill value. The others were then refused until they added one. They disagreed with the first, so the run published nothing more.

**Cause.** [The new refusal](whole-steps-ignored-missing-value.md) applies to the form that the saved part has.

**Not fixed.** A rank cannot see its peers' parts, and the saved cells have been quantised with no fill value. The upgrade step says to end such a step without the attribute, and to add the fill value from the next.
