# Busy after in doubt

**Found by** a tester of open leads.

**How it shows.** `end` can give IN_DOUBT and then BUSY for a saved step, if another connection has taken its writer further. The first connection was cut off for 6 s as it asked where its writer stood.

**Cause.** The session answers IN_DOUBT there without a note in `History`, which then refuses the next attempt.

**Not fixed.** It has no test yet.
