# `command.lock` was readable by all

**Found by** a tester, in the code.

**How it shows.** Any account that can enter a local pool's folder could lock the file, and so hold up `up`, `scale` and `down`.

**Cause.** It was made with the umask's mode, and `flock` needs only to read.

**Fix.** Each command gives it the mode 0600.

**Test.** `test_no_other_account_can_take_the_lock_of_commands`.
