# A folder that had moved within its pool needed `take-over`

**Found** by an independent test, in two ways.

- After all helpers had been down, a new one started first and drew a [generation](../generation.md). The others took it in place of theirs, so none could vouch for the moved folder.
- A folder had moved twice, and the store was restored to between the moves. Its helper took its own first move for a copy's, and left the pool.

**Fix.** A folder keeps its earlier generations and moves. A helper that finds one of its own earlier moves in the store, or none, writes its last again. Both tests are in `tests/cli/test_moved_folders.py`.
