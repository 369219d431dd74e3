# Small faults of the new layout that are still open

The author of the ledger's chains and an independent tester saw these. None has a test yet, and no fix was tried.

| Fault | What is known |
|---|---|
| `ls` showed 0 B for a run that had just been replaced | Seen once, and not traced |
