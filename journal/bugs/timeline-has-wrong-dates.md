# Timeline has wrong dates

**Found by** a tester of the exports.

**How it shows.** A timeline whose runs differ in `time_units` can get wrong dates. With 360 days a year, day 720 read as 2001-12-21 and not 2002-01-01.

**Cause.** The calendar is dropped with units that differ, and a run that has no units gets another's.

**Fix.** Units and calendars are compared apart, each by its meaning. A step with neither takes those of later steps only within its own run.

**Test.** `test_a_timeline_keeps_the_calendar_on_which_its_runs_agree`, `test_a_run_without_time_units_does_not_take_those_of_its_restart`.
