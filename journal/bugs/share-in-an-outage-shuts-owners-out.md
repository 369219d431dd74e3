# `share` shuts owners out while accounts cannot be looked up

**Found by** the tester of outside services.

**How it shows.** While `getpwnam_r` fails with EIO, as it may with LDAP down, a plain `tidepool share` warns, exits with 0 and rewrites
each access list without the owner. They are denied until the next `share` or new run.

**Cause.** By reading: `admit_readers` (`common/store/owners.cpp`) takes a failed look-up for an account that does not exist.

**Fix.** If a look-up fails, a list that is in place stays, and `share` fails. A new simulation still opens.

**Test.** `test_showing_the_readers_while_accounts_cannot_be_looked_up_shuts_nobody_out`.

**Cost.** A reader who is removed in such an outage can read until the command is repeated.
