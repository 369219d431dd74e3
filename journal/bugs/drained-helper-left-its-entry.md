# A helper that had drained stayed in the pool's list

**Found** by the simulation's sweep (plain seed 2317 at 6736dc9). A helper was asked to drain just after its start, and exited with 0. Its entry stayed in etcd, so an assembler that looked for a destroyed block waited for that helper for ever, and never reported the loss.

**Cause.** A helper writes its entry again once its store is proved. That write was under way when the helper removed the entry, on the condition of the older revision. The removal lost, and any answer from etcd counted as done.

**Fix.** A removal that loses is tried again with the revision that the watch brings, while the entry is still this helper's.

**Test.** That seed fails without the fix and passes with it. CI's 5,000 plain seeds include it.

**Cost.** Such a drain takes 0.3 s longer.
