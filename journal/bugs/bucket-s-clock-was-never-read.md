# A bucket's clock was never read

**Found** while reading code. `tidepool upkeep` on a bucket, from a machine whose clock was a year ahead, deleted a step that had a month to live. A server that checks signatures refuses so large an error, but not one of some minutes.

**Cause.** The server's date is [the second clock](../../docs/over-time.md) where one machine's stands alone. Every bucket is opened behind a `ForwardingStore`, which did not pass that call on, and so answered that the server does not tell.

**Fix.** It passes it on.

**Test.** `test_a_bucket_s_clock_keeps_fresh_steps_from_a_wrong_one`.
