# Expressions that silently meant something else

| Typed | Gave | Now |
|---|---|---|
| `U**2` for the field `u`, with `drop_snapshots` | No result, and every raw step was deleted | A whole step with an array that nothing uses stays until each expression has a result in it |
| `u * ddx(h)`, where the smaller `h` has a spacing of 10 and `u` has none | Ten times `u` times `ddx(h)` | Refused |
| `theta * pi`, beside a field `pi` | 3.14 times `theta` | Refused |
| `flags & 4` | True wherever any flag is set | Refused |

**Tests.** `test_a_misspelt_name_keeps_the_raw_data`, `test_a_bad_one_is_refused_at_open`, and the refusals in `tests/expression`.
