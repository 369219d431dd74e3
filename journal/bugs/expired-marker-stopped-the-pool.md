# A marker that had expired stopped the pool for good

**Found by** a tester who read public reports on lifecycle rules. `.tidepool-store` is written once, so a rule such as "expire after 30 days" takes it before any result. Helpers then counted the store as down, and went on acknowledging blocks that were never published.
`up` wrote a new id, which no helper's folder accepted. A purge of a folder store did the same.

**Cause.** Only that file and the helpers' folders had the id, and nothing offered to put it back.

**Fix.** [Helpers' counts](../counts-in-the-store.md) have the id too, and are never old. `status` names the cause and `tidepool take-over`, which puts the id back, as a local `up` does. Nothing draws a new id while a count shows an earlier one.

**Tests.** `tests/cli/test_take_over.py`.

**Left.** The `.shard` files of a sharded store are as old as the marker, and are not put back.
