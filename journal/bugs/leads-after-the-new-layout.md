# Small faults of the new layout that are still open

The author of the ledger's chains and an independent tester saw these. None has a test yet, and no fix was tried.

| Fault | What is known |
|---|---|
| Pools that run under two Unix accounts cannot pass a run on | `.ledgers/UID` has mode 0700 |
| `ls` showed 0 B for a run that had just been replaced | Seen once, and not traced |
