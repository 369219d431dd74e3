# Valid dates in units were taken for none

**Found** by an independent test of the results, with zone offsets, one-digit seconds and `s since`.

**Cause.** The pattern for a date was too narrow.

**Fix.** It knows those forms, capitals, abbreviations and short dates, and checks the day against the calendar. Abbreviations are spelt out for xarray, which reads them only with cftime.

**Test.** `test_dates_are_known_in_every_usual_spelling`, which fails without the fix. The tester's script takes its truth for `s since` from xarray, so it cannot run without cftime. A copy that spells out that one unit passes, and fails without the fix.
