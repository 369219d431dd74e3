# A manifest that was on its way during an adoption replaced the adopter's blocks

**Found** by a review of the fixes to `adopt`, and shown with an S3 server that holds a write back.

**Cause.** An assembler looked for an adoption and then created the manifest. If it was paused between the two, or its write was held, the manifest landed after the adopter had acknowledged other values for that step.
On S3 the former pool need not even wake: the adopter's own create takes over the bytes of a vote that it left.

**What cannot work.**

| Idea | Why not |
|---|---|
| Wait longer in `adopt` | A pause has no limit. |
| Take the manifest's name first | The adopter needs that name, and has no manifest yet. |
| Publish the step from its packs | They do not say which records were acknowledged. |
| Let readers ignore the late manifest | It has the only name that the step's manifest can have. |

**Fix.** The write is not stopped, but made the one that counts. An assembler leaves the manifest's bytes as a draft in the step's folder, then looks for an adoption, and then creates the manifest. `adopt` marks the run as nobody's, then looks for a draft of the next step, publishes it, and only then gives the run to its pool.
Each writes before it looks, so either the assembler stops or the adopter has the same manifest before it acknowledges anything. Other values for that step are then a conflict. A draft's name counts the adoptions, so one that came too late is not published by a later `adopt`.

**Tests.** `test_a_manifest_that_is_on_its_way_in_an_adoption_replaces_no_block`, and `tests/store/adoption_test.cpp` for late drafts and an `adopt` that fails half way.

**Cost.** Each step with blocks takes one write of the manifest's size, one listing and one removal more, and a full store needs that room for a moment. Sending is not affected.

**Limits.** Assemblers of 598ee29 leave no drafts. A draft that is written after a rival has published the step, by a helper that then dies, may stay, like a late pack.
