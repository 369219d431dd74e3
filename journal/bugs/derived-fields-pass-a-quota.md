# Derived fields pass a quota many times over

**How it shows.** A user with a quota of 2 MB sent five steps of zeros and three axes, with four derived fields that vary along those axes. The store then had 208 MB of theirs.

**Cause.** Windows are never refused, since steps may have to wait for them before they can be deleted. Derived steps are windows, but their size has no tie to that of the stored steps.

**Still open.** They could wait at some multiple of the quota. Expiry waits for them, so the user would then have to delete by hand. They do leave the store's [last room](../../docs/users.md#the-last-room) to others, as windows do.

**Test.** `test_derived_fields_stay_near_their_owner_s_quota`.
