# Helpers did not notice that etcd had been emptied or restored

**Found** as a stated limit, and by an independent test of the operator's tools: a local pool's autoscaler restarted the helpers in the middle of the manual's restore. `status` said "Healthy", no helper could drain, and later ones formed a pool of their own.

**Cause.** A watch resumed at its old revision, and took silence or another history's events for news.

**Fix.** Before each watch, a helper checks that etcd's revision has not fallen, and that the latest write that it has seen is in etcd's history. The revision alone would not do, since others may have taken it past the old one again.
One that notices writes when it last heard from the old etcd into a key that all read, for older helpers that had seen nothing since the backup. Each then executes itself again, in the same process, and goes on with a drain if it had begun one.
That is the path of a restore with the helpers ended, which the simulation and the model cover.

**What failed.** Without that time, one helper that woke late had the whole restored pool restart at its next watch. Closing every descriptor gave up the folder's lock for a moment, and `up` started a rival. A signal that was raised for the new program waited for the main thread alone.

**Test.** `tests/cli/test_etcd_gone_back.py`. Those with a restore fail without the fix.

**Cost.** One read at a helper's start, and two or three before each watch. If a restored etcd has been compacted past a write whose key has gone since, that write proves nothing, and helpers only take a new copy.
