# Later disputes are silent

**Found by** a tester of the writers.

**How it shows.** A connection reports only its first dispute, so later steps lose a disputed scalar or time in silence. Neither `flush` nor `close` fails for them.

**Cause.** A connection that has reported one dispute takes no note of another.

**Not fixed.** `test_a_second_disputed_scalar_is_reported_too` is expected to fail.
