# Another user could take an uplink's name

**Found by** the developers, as a limit of abstract sockets.

**How it showed.** A user who had seen the name of an earlier uplink bound it. Later ranks with that name then used private uplinks.

**Cause.** Each user, launch and pool had only one name.

**Fix.** As it connects, a rank asks the kernel which names other users have, and passes over those. Probing by `connect` misses a socket that does not listen, and probing by `bind` would disturb the ranks' election.

**Left.** A connection keeps its name, so one that is taken just after the uplink has died still leaves those ranks by themselves. So does a kernel without `unix_diag`, or before 5.3.

**Test.** `test_a_rank_has_an_uplink_though_another_user_has_its_name`.

**Cost.** One listing of the machine's Unix sockets for each connection.
