# `command.lock` was readable by all

**Found by** a tester, in the code.

**How it shows.** Any account that can enter a local pool's folder could lock the file, and so hold up `up`, `scale` and `down`.

**Cause.** It was made with the umask's mode, and `flock` needs only to read.

**Fix.** It is made with the mode 0600, and never opened through a link. A first fix set the mode at each command. A tester of that fix made the file a link, and so had root close a file outside the pool. An older pool's file keeps its mode.

**Test.** `test_no_other_account_can_take_the_lock_of_commands`, `test_a_link_in_place_of_that_lock_is_not_followed`.
