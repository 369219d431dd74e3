# Upkeep slept on after an outage of the store

**Found by** the tester of the record.

**How it showed.** After 160 s without the store, nothing expired for another 56 s, and `status` kept its alert.

**Cause.** Each failed visit lengthens the run's rest by half, and news of steps did not end it.

**Fix.** The dean wakes all runs when the store answers again. A run whose steps had stopped with its visits is visited at its next step,
which covers a full store and a shard that was down.

**Test.** `Rota.ARunThatPublishesAgainAfterAnOutageIsVisitedAtOnce`.

**Cost.** One visit to each run that has a note, after each outage.
