# A former owner's windows stopped the next owner's

**Found** by the tester of windows and deletion: a user who took an archived simulation's name got no windows and no expiry, with no word.

**Cause.** Only the visit found that `NAME.overN` was another user's.

**Fix.** A token cannot take a free name while another user's windows of it are in the store. The error names them.

**Test.** `test_a_name_is_not_free_while_its_former_owners_windows_are_there`.

**Cost.** A token's first use of a name lists the store's root.
