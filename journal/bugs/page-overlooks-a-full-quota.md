# Page overlooks a full quota

**Found by** a tester of the dashboard.

**How it shows.** The page says that nothing needs attention while users are at their quota.

**Cause.** A full quota raises an alert only while a rank waits.

**Not fixed.** It has no test yet.
