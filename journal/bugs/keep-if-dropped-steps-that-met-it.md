# `keep_if` dropped steps that met the condition as its user meant it

**Found** by an independent test that typed conditions as people do. None of this was released.

| Condition | Cause | Now |
|---|---|---|
| `~max(u) > 6` dropped every step | `~` binds tightest, as in Python, so 0 or 1 was compared with 6. | `open` refuses `~` before a number. |
| `max(T) > 3000` dropped steps in which xarray showed 6,005 | `T` had a `scale_factor`, which statistics do not apply. | `open` refuses a declared field, and a whole step stays. |
| `id % 2 == 1` was false of 2⁶⁰ + 1 | Statistics are float64. | The step stays. |

Applying the scale would have been a guess too: the solver's author sends the packed numbers, and sees those in every analysis.

**Cost.** A visit reads the attributes of each whole step that it judges, which usually takes a read and a listing.

**Tests.** `tests/upkeep/test_keep_if.py`.
