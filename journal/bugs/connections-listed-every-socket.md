# Each connection listed every socket of its machine

**Found by** the developers, in a profile of `tidepool generate`.

**How it showed.** 14,000 ranks on two cores took 12 s longer to get ready, all of it in the kernel's listing of Unix sockets.

**Cause.** The fix for [a name that another user has taken](another-user-took-the-uplinks-name.md) made one listing for each connection. Each rank adds two sockets, so the cost grew as the square of the ranks.

**Fix.** A thread that wants the same name again within 0.1 s takes its last choice. Ranks in processes of their own still list once each.

**Test.** None, since it shows only as time.
