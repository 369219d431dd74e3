# A hung failure domain stopped every handover

**Found** by an independent test of the core. With the disk of one of three domains hung, and seven or more helpers in it, new runs were BUSY and drains waited.

**Cause.** A driver probed one helper of the unused domain in each of its six rounds, and began anew with each attempt.

**Fix.** After two silent helpers in one domain it probes all the rest of that domain at once.

**Test.** `simulate --hung-domain`.

**Cost.** One sync on each helper of that domain, for each such attempt.
