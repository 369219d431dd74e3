# A turn is kept by progress

**Problem.** Four kinds of work are given to one helper at a time. Each was left to it for as long as it had a lease or said that it was
busy. Testers stopped [publishing](bugs/failed-disk-stops-publishing.md) with one failed disk or [a partial
cut](bugs/partly-cut-assembler-stops-publishing.md), and [all expiry](bugs/oldest-helper-stops-upkeep.md) with one bad mount.

**Rule.** A helper claims a turn only while its last attempt at that work has not failed, and is not overdue. Whoever waits goes ahead as soon
as no claim is heard. Nothing but the work's own progress puts that off. All four are safe to do twice, so a wrong guess costs only time.

| Turn | Its claim ends when | Who goes ahead |
|---|---|---|
| A holder's flush | A write fails, its records do not load, or no write ends in 5 s | The other holders |
| The assembler of a step | It has failed at that step, or after 8 s | The ledger's other members |
| The dean | A look at the notes fails or takes 5 s, or a visit gets no answer | Its deputies, who ask each second |
| A share of a window | It fails, is silent for 5 s, or one call to the store takes 5 s, and twice as long after each such helper | The other helpers, for the rest of the window |

**Options that lost.** None of these was built.

- An unable helper could give up its lease. But a partial cut has two sides, and each would find the other unable. A helper with no store still
  takes blocks and votes, and in an outage of the store all would leave.
- The dean could be elected through etcd. The cut-off helper reaches etcd as well as any, and upkeep would stop while etcd is down.
- Reads from a hung disk could time out, and so count as failed. A disk that is only very slow would then never give a record back. The
  helper looks for such records in the store instead, beside the reads that hang.
