# A rebuilt record kept a drainer for ever

**Found** by a seed of `simulate --whole`, after a change had drawn the seeds anew.

**Cause.** A drainer took over two records of a broken stripe with one write. Before the sync ended, keepers were found for one of them, and it was dropped. The write then counted as failed, so the other record was on the disk but had no role. Nothing wrote it or passed it on, and its stripe had gone to other helpers, so nothing tried again.

**Fix.** A helper adopts each record that is synced, whatever the write's outcome.

**Test.** Only the simulation reaches it, as `drains_finish`. The seed passed with this one change.
