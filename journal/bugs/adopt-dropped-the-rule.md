# `adopt` dropped the rule that `expire` had set

**Found** by a tester, in the code: the new run had the declared rule again, which may have been withdrawn, and had no note.

**Cause.** Only the declaration was copied.

**Fix.** The rule is copied too, and the new run gets its note.

**Test.** `Adoption.KeepsTheRuleThatWasSet`.

**Cost.** None.
