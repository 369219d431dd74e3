# Repeated nodal boxes hold up other users' analyses

**Found by** the tester of users and quotas.

**How it shows.** One user puts 100,000 single nodes of a nodal field with holes, all with the same start. Another's tiny steps with
pictures then wait 20 s or more.

**Cause.** By reading: the boxes are not refused as an overlap, and `common/analysis/recount.cpp` compares each with every other. A late
share is given to more helpers, and shares take turns only between reads.

**Fix.** A box that is only a shared layer owns no cell, so the check for overlaps did not see it. It now also refuses a step in which a box's first node lies in over 64 [different](ranks-without-cells-were-an-overlap.md) boxes. A mesh has at most 27 there.

**Test.** `test_a_heap_of_nodal_boxes_without_cells_is_refused_as_an_overlap` in `tests/analysis/test_other_users.py`.
