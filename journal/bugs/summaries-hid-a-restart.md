# A series of summaries hid a restart, and a change of units

**Found** by an independent test. After a restart, xarray's `summaries=True` and `export --summaries` gave only the newest run, without the warning that a series of values has.
With the timeline, figures in metres and in centimetres stood in one array.

**Cause.** The dataset of summaries is built apart from that of values, and the export printed none of its remarks.

**Fix.** Both now warn. The warning of a restart goes by the runs' history, since an earlier run may have no step left.

**Test.** `test_xarray_and_the_exports_tell_of_a_restart_and_of_changed_units`.
