# A program's append overtook its own steps

**Found by** a tester of the connectors.

**How it showed.** With a slow store, a program closed its file and appended to it. A reader got steps 0 to 36, then 55, and `EndOfStream`.

**Cause.** An append waited for the unpublished steps of other programs, but not for its own, so the timeline had a gap for a while.

**Fix.** It waits for those too. `Close` has since come to [wait for the close](finish-returned-before-the-close.md), so the program now waits there.

**Test.** `test_appending_waits_for_the_program_s_own_steps_too`.

**Cost.** That wait, and an error after `OpenTimeoutSecs` without headway.
