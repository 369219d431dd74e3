# What putting runs back missed

These were found by restoring runs and stores as users do, after runs had got [folders of their own](../one-layout.md). All are fixed, and none destroyed data. The tests are in `tests/store/test_restore.py` and `tests/usage/test_usage.py`.

| What was done | What happened | Cause | Now |
|---|---|---|---|
| A stopped pool's whole store was restored | A job's sends stayed busy | etcd still had the run's later parking, whose snapshot the store lacked. The opening tried to read that again and again | The driver records that link, so the folder counts as outdated, and the job is told to use `restore` |
| An archive was unpacked over a later run of its name | The later run was in no listing, although its job went on | The archive's pointer replaced its own | A run that has a past and no pointer is listed as `RUN~UID` |
| A run with `drop_snapshots` was restored | `follow` failed at the first dropped step | The marks of dropped steps were not copied | They are |
| A run that was moved while open was restored | Saved blocks of unpublished steps were left out in silence | Only the members had them | The command says so |
| Two commands restored one run at once | The loser's copy counted in the usage, and showed in `status` | It was never removed | It is |
| The restore of an earlier release's run was killed | That run no longer counted in the usage | A survey took it for replaced, since a uid's folder lay beside it | It counts |

The first case could have dropped etcd's entry and gone on from the store, as release 0.3.1 did. That would use epoch numbers again on the strength of an absent file.

A copy that is restored under another name keeps its original's place among the runs. If both are in the store, the one whose name sorts last is the newer. Making the copy always the newer would let a look at a backup cut the timeline short.
