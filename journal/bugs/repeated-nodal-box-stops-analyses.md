# Repeated nodal boxes hold up other users' analyses

**Found by** the tester of users and quotas.

**How it shows.** One user puts 100,000 single nodes of a nodal field with holes, all with the same start. Another's tiny steps with
pictures then wait 20 s or more.

**Cause.** By reading: the boxes are not refused as an overlap, and `common/analysis/recount.cpp` compares each with every other. A late
share is given to more helpers, and shares take turns only between reads.

**Not fixed.** No fix has been tried.

**Test.** None: the delay depends on the machine's speed.
