# A marker that root had made kept runs from opening

**How it showed.** After `init --offline`, the manual has the operator make the store's marker by hand, and run every command as root. One `expire --user` then made `.upkeep/` as root's, and no new run of that user opened.

**Cause.** Root's commands write as the account that owns the marker, and wrote as root if that was root.

**Fix.** A marker of root's says nothing of the helpers' account, so the owner of the store's folder counts, as it does before there is a marker.

**Test.** `test_a_marker_that_root_has_made_does_not_make_the_store_root_s`.
