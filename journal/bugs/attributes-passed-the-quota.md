# Attributes passed the quota

**Found by** the tester of the fixes for room and quotas.

**How it shows.** A run with `keep_last` and a large attribute that changed in each step stored 218 MB under a quota of 20.

**Cause.** [A fix](expired-attributes-fill-the-quota.md) took the attributes of deleted steps off the count, and nothing deletes them.

**Fix.** That fix was undone.

**Test.** `test_what_expiry_leaves_is_measured_and_its_attributes_count`.
