# A bad sector under a waiting record went unnoticed

**Found** in the project's records, and shown by a tester of open leads. With the store down, 512 bytes of some records were zeroed. `status` showed nothing, and the loss of their other holder 30 s later destroyed them.

**Cause.** A record was checked only when it was read for the store. The probe of the disk reads one page.

**Fix.** `Scrubber` reads every record and parity that has waited 10 s, past the caches, and does so again every 10 s or as soon after as it can. It drops nothing.
A record that is damaged or cannot be read no longer counts for its partners, which then copy or rebuild it. For such a parity, its holder fetches the stripe's records.

**Test.** `Outage.ABadSectorIsRepairedBeforeTheNextLoss`.

**Cost.** Up to a sixteenth of the disk's time while records wait long. So a full round over 3 GB takes about 50 s on a disk that reads 1 GB/s.
