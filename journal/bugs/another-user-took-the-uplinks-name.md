# Another user could take an uplink's name

**Found by** the developers, as a limit of abstract sockets.

**How it showed.** A user who had seen the name of an earlier uplink bound it. Later ranks with that name then used private uplinks.

**Cause.** Each user, launch and pool had only one name.

**Fix.** As it connects, a rank asks the kernel which names other users have, and passes over those. Probing by `connect` misses a socket that does not listen, and probing by `bind` would disturb the ranks' election.

A connection at first kept its name, so one that was taken just after the uplink had died left those ranks by themselves. It now chooses again whenever it starts an uplink.

**Limit.** A kernel without `unix_diag`, or before 5.3, does not say who has a name. Ranks then use private uplinks.

**Test.** `test_a_rank_has_an_uplink_though_another_user_has_its_name` and `test_a_rank_has_an_uplink_if_another_user_takes_its_name_as_it_dies`.

**Cost.** One listing of the machine's Unix sockets for each link to an uplink, or for [a row of them](connections-listed-every-socket.md).
