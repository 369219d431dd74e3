# A quota shut out the slower writers of a run

Under a quota of 20 MB, with steps of 1 MB that expired, one of two writers got to step 38 and the other to step 3. Both were then busy for good: what the first had sent ahead filled the quota, and could be neither published nor deleted.

Late steps were meant to pass. But a helper learnt which step was late only when it wrote a pack of a later one, and a user at their quota soon has no more packs to write.

Now a helper that refuses a piece for the quota asks the run's ledger for the newest step that has a block, at most twice a second, and lets in all earlier ones. Letting in only the oldest would cost each helper a refusal for every step.
The newest step is not let in, so the excess ends there. See `tests/usage/test_lagging_writers.py`.
