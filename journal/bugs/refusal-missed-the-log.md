# The line about a program of another release missed the helper's log

**Found by** the tester of upgrades, at ef4b6d2e.

**How it showed.** "refused a program on ..." went to standard output, in another format, so `2>helper.log` lacked it.

**Cause.** The network's code is shared with the client library, which does not link spdlog. It was compiled with a private copy of that, and so had its own logger.

**Fix.** The network tells its owner, and the helper logs the line.

**Test.** `test_a_helper_gives_an_old_rank_its_version_and_tells_the_operator` requires the helper's own format.
