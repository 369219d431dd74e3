# A drainer with a slow link held its run up

**Found** by an independent test of the ledger. With 100,000 unpublished blocks and a link of 50 Mbit/s, the run waited 4.3 s.

**Cause.** A drainer drives its own handover at once, and some five copies of the votes pass its link while the ledger is sealed. The other members saw the copy go on, and so left it to finish.

**Fix.** The probe that comes before the seal now carries a quarter of a copy, up to 2 MiB, and must be answered within 150 ms. A slow driver thus finds no members and seals nothing, and a slow helper is not chosen.
After 6 s any link will do, since all may be slow. The same run now waits 0.45 s. The worst of four rates was 1.4 s, at 200 Mbit/s, which just passes the probe.

**Test.** `tests/faults/test_large_ledger.py`, which fails without the fix. With 40,000 blocks and 20 Mbit/s it passed before the fix too.

**Cost.** A ledger of 512 votes or more may move up to 6 s later in a pool whose links are all busy. Nobody waits for it meanwhile but a drainer. The probe does not test the driver's incoming link.

## Two members in one domain

That happens only if no helper of a third domain answers the probe. The other choice is a ledger of two, which any pause stops. Losing that domain too is a second fault, and the ledger moves as soon as a third domain answers.
