# Leads on ledgers, etcd and identities

| Lead | Outcome |
|---|---|
| `migrate` passes over unreadable pages | Fixed earlier: `test_votes_that_cannot_be_read_are_not_passed_over` |
| A repeat of `migrate` without a folder forks a ledger | Reproduced, and [fixed](bugs/interrupted-migrate-forked-a-ledger.md) |
| A backup of etcd outranks the pool file's `failures` | Reproduced, and [fixed](setting-of-failures.md) |
| `mark_closed` checks no uid | It now writes through [`RunFolder`](run-folder.md) |
| A damaged read repeats a run's sequence number | Reproduced in a unit test. The declaration is read again, and each that stays damaged raises the number by one: `Results.ANewRunComesAfterOneWhoseDeclarationReadsDamaged` |
| A manifest that was agreed ahead on S3 outlasts `forget` | True by the code, and not run. It names only saved blocks. It matters only if most members are forgotten and a job then sends other values, which is the known fork |
| New and idle runs get nothing saved while etcd is down | Refuted: each opened in 0.4 s, and saved at once. `test_a_new_run_is_published_while_etcd_is_down`. They do [need the store](ledgers-without-the-store.md) |
| An idle run that is moved into another store is missing from `status` | Reproduced. Its note stays in the first store, and `status` would have to read every run to find it. `ls` shows it, and it goes on with all its blocks, and it is [a known issue](bugs/moved-in-run-is-not-listed.md) |
| A test of owners saw a private folder mended after it had spoilt its mode | No bug. The oldest helper mends every folder once, a second after its start, and the test can get there first. A mode that was spoilt 0.2 s after `up` was mended at 0.8 s, and one spoilt after that stayed for all of 6 s |
| The simulation misses two planted bugs | They [are planted again](restored-checks.md), and CI requires `--duels` to catch them |
