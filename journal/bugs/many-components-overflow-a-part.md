# Many components overflow a part

**Found by** a tester of the writers.

**How it shows.** A step with thousands of tiny arrays of many components cannot be saved, although it is within every stated limit. 4,094 fields of 64 components on two levels fail at `flush`, and the steps behind them are dropped.

**Cause.** `Cutter::is_full_for` does not count the statistics of each component, which must fit a part's table.

**Not fixed.** It has no test yet.
