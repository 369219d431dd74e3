# Unfinished step is not shown

**Found by** a tester of the dashboard.

**How it shows.** If a step's only writer puts 24 MB and is killed, neither `status` nor the page shows that step.

**Cause.** It has not been traced.

**Not fixed.** It has no test yet.
