# A follower failed at a derived step that was left out

**How it showed.** With a field that is sent only in some steps, `follow` of `NAME.derived` raised that a step had expired. A live follower got an empty step instead. A window in which nothing counts did the same.

**Cause.** Such a step is published empty, and then deleted. Nothing said that this deletion loses nothing.

**Fix.** It gets a `dropped-` mark first, and `Run::wait` passes over a window that has only static fields.

**Test.** `test_a_follower_passes_over_what_is_left_out`.
