# A hung mount held a visit or a share for a minute

**Found** by a review of [turns](../turns.md). With one of three helpers' mounts hung, some of eight windows were not there after 55 s.

**Cause.** A helper sent heartbeats until one call to the store had taken 60 s, so that a slow store would not stop all upkeep.

**Fix.** The limit is 5 s at first, and doubles with each helper that has failed the visit or fallen silent at the window, up to 60 s. The eight windows then took about 12 s.

**Test.** `test_a_hung_mount_holds_up_no_window_for_long`.

**Cost.** Where calls take over 10 s for all helpers, up to three more begin the same work.
