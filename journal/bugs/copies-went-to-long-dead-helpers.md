# Copies went to helpers that had died long ago

**Found** by an independent test of the core. In a pool of three with 40 old silent entries, one paused helper made blocks that helpers compress busy for over a minute.

**Cause.** With two active helpers left, the copier took all silent ones into its view, in case only etcd was in trouble. Each cost up to half a second.

**Fix.** It takes them only if no active helper can serve.

**Test.** `CopiesPassOverHelpersThatAreLongDead` in `tests/publish/repair_test.cpp`.

**Cost.** If the one other active helper is paused, a copy waits for its lease before it tries the silent ones.
