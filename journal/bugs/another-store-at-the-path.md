# Helpers wrote into another store that had taken their store's path

**Found** by an independent test of the operator's tools. After `mv pool pool.old` and a new `up` at the old path, the old helpers published into the new store. A new job of the same
name and run was acknowledged, and its steps held the old job's values.

**Cause.** A store was told from nothing by an empty file, so any store at the path passed for the helper's own.

**Fix.** A new folder store's marker holds a random id. A helper remembers the first that it reads, and takes any other for an outage. An older store's empty marker is an id like any other.

**Test.** The second of `tests/cli/test_other_stores.py`, which fails without the fix.

**Cost.** Each call to a folder store reads the marker, where it only looked for it. Two stores with empty markers, made by hand or by an earlier release, still pass for each other.
