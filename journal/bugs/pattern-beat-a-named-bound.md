# A pattern's bound beat a name's

**Found** by the tester of the connectors: with `*:1e-1 T:1e-6`, T was off by 0.099.

**Cause.** Patterns were ranked by length alone.

**Fix.** A name comes first. Of equally long patterns the tighter wins, and two kinds of bound throw.

**Test.** `test_a_name_beats_a_pattern_and_of_equal_patterns_the_tighter_wins`.

**Cost.** None.
