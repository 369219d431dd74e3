# Series misreads a changed shape

**Found by** a tester of values and analysis, and one of open leads.

**How it shows.** If a field changes its shape or its number of components, `series` can give other cells in place of an error. It takes an index that counts from the end, or an array that becomes a scalar.

**Cause.** The check in `reading/probe.py` leaves out components, scalars and negative entries of index arrays that broadcast.

**Not fixed.** It has no test yet.
