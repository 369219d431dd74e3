# A run that was closed or went idle while its folder was away lacked its blocks

**Found** by the testers of outside services and of the record. After `close`, a complete step was never published, even with the folder back. After going idle, the run passed to a second pool or to `salvage` without its SAVED blocks.

**Cause.** With the folder away, parking skipped publishing and flushing, and a closed epoch is final.

**Fix.** The holders flush aside before the ledger is parked. A closing run that still has votes is parked *half closed*: it takes no blocks, and the next `close` with the folder back gives it members, publishes and closes it.

Refusing `close` would not have covered a folder that leaves during the closing.

**Test.** `test_a_close_while_the_folder_is_away_is_completed_once_it_is_back` in `tests/cli/test_reused_names.py`.

**Cost.** An epoch has one more field.
