# Page overlooks a full quota

**Found by** a tester of the dashboard.

**How it shows.** The page says that nothing needs attention while users are at their quota.

**Cause.** A full quota raises an alert only while a rank waits.

**Fix.** The page has an alert for each user whose stored bytes have reached the quota. `status` measures no usage, so it still speaks only while ranks wait.

**Test.** `test_a_user_at_the_quota_needs_attention`.
