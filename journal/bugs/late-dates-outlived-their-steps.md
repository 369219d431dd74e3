# Late dates outlived their steps

**Found** by a review of the code. In a slow store each step gets a file in `late/`, which counts towards a quota.

**Cause.** Only `rm --all` removed them.

**Fix.** Each goes once its step is marked as deleted.

**Test.** `test_a_late_date_goes_with_its_step`.

**Cost.** One more listing for each deletion.
