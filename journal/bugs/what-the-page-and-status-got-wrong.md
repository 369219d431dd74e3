# What the page and `status` got wrong

| Seen | Cause | Fix |
|---|---|---|
| A run that lacked a crashed rank's block lost its alert when it went idle, and sorted last | `incomplete` was ranked as harmless | It is an alert until the blocks come or the run is closed |
| In a store outage each ended run was an alert, above the real stall | A failed read was blamed on the run, and alerts were in order of names | No such alert while the store fails, and the worst come first |
| A hung store held up each look for seconds | Stored ledgers were read in the look | Another thread reads them |
| Charts drew 0 for unknown | A sample had no way to say so | Each figure says whether it is whole |
| A namesake showed the old run's results, and deleted steps stayed | The page listed a run once, by name | Requests carry the uid, and the run is listed again, for a tenth of the time at most |
| The step button moved | It came after a label and below lists of changing size | Nothing above or before it changes size |
| A refresh cleared selected text | Elements were replaced | Only what differs is changed |
| A job waited for ever once its pool was upgraded, beside a healthy pool | A denial was never final for a send, and helpers kept no note of it | The uplink refuses its blocks, and helpers report the machine |

A job of an earlier release cannot be changed, and still waits if it was running at the upgrade. The alert is for that job.

**Tests.** `tests/dashboard/test_page.py` and `tests/client/test_wire_version.py`.
