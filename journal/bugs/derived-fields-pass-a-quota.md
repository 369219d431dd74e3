# Derived fields pass a quota many times over

**How it shows.** A user with a quota of 2 MB sent five steps of zeros and three axes, with four derived fields that vary along those axes. The store then had 208 MB of theirs.

**Cause.** Windows are never refused, since steps may have to wait for them before they can be deleted. Derived steps are windows, but their size has no tie to that of the stored steps.

**Fix.** A derived step may take what is left of twice the quota, or what its source has stored if that is more. Otherwise it is published with a text that says so, and its source stays.
Waiting for room lost: expiry waits for derived steps, so the user would have had to delete by hand. The shares that were under way are stored for a moment, and then tidied away.

**Test.** `test_derived_fields_stay_near_their_owner_s_quota`.
