# A pool's age

Finished runs kept a ledger and an entry in etcd for ever. With 4,000 of them one killed helper stalled live runs for 18 to 58 s, since every
ledger was handed over at once and lease renewals queued behind those transactions. One abandoned run of 524,000 votes was sealed, merged and
installed in single messages, which held other runs for up to 6.6 s, and its member took 57 s to restart. A restored etcd named members that had
long given the ledger up, so steps were acknowledged and never published. [promises.md](../docs/promises.md#a-pools-age) has today's figures.

## When a run is idle

| Option | Verdict |
|---|---|
| No vote for some time | A job that sends hourly would need etcd and the store for every burst, and sends are promised to go on without them |
| A time that follows the run's own period | The first gap is unknown, and a dead hourly job would stay for hours |
| The helper watches the connection that opened the run | That helper may drain, and connections come and go |
| **The sender says every 15 s that it lives** | Chosen. One small call for each uplink. Only a rank's last eight runs count, or a parameter sweep in one process would keep them all |

Parking existed already, for `close` and `down`, so going idle adds no new way to move votes. Removing the entry does add a hazard: an entry can
be made again from an old reading of the store. So a new entry promises nothing, and whoever gives it members reads the store afterwards.
`tests/model/leaving.pml` finds a lost block or a reopened run without that.

`status` must still list a dead job's incomplete steps. Keeping such runs in etcd would bring the cost back, and reading every run in the store
takes minutes on S3. A run that leaves with unpublished blocks therefore leaves a note. Its name has the snapshot's generation, so a late helper
cannot undo a newer one.

## A restored etcd

Counting the manifests mends the published steps, but two things remain. The backup's members answer "wiped", which looks like a double fault and
waits for an operator. And the votes of open steps lie with members that etcd no longer knows. Asking every helper for stray copies would find them,
but cannot tell when all have answered. Instead the winner of each swap writes its configuration to the store under the old one's random id, and a
driver that finds no intact member follows that chain. Generations would not do as keys, since a restored etcd uses them again.

The write is not waited for, because ledgers must move while the store is down. If its writer dies first, the chain ends early, and after a restore the
ledger waits for `forget`. A run that was parked or absent in the backup, and has had members since, loses the votes cast after its newest snapshot.

## What failed

- A drainer could see its own swap through the watch, and exit before the transaction's answer came, so the record was never written. 12 of the
  first 78 seeds of `--restored` hung on that. A drain now waits for it, for up to 1 s.
- Pages were installed one after another, a sync each. With tiny pages a simulated block waited 2.05 s. Eight now share a sync.
- Reading a restarted helper's votes 256 at a time was meant to cure the slow start, and still took 16 s on a busy disk. Nothing needs them before
  it serves, except a seal of those very ledgers, so it no longer waits.
- The etcd client kept four connections and used up to seven. At 100 new runs a second, TLS handshakes took most of a core in a helper and several in
  etcd, and 16,000 parked runs waited to leave. With all eight kept, under 400 did.
- Resuming had no queue at first, as each is a sender's call. Then 24 writers closed 2,083 runs each at once, which asks for every one again, and helpers
  lost their leases 15 times. Bringing runs back is now bounded too. That load has not been tried again.
