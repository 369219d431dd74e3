# A drain that loses etcd leaves an alert

**Found by** the last tester of the core, at 773c3c0f. Release 0.3.0 has it too.

**How it shows.** etcd goes down after a draining helper has handed its ledgers over. The helper exits with 0, which is true: its folder may go. Once etcd is back,
`status` lists it as not answering, and the pool as not healthy, until the operator runs `forget`. It showed in 4 of 4 runs.

**Cause.** `Membership::leave` gives up after three tries, and leaves the helper's entry.

**Not fixed,** and no fix was tried. The helper could wait for etcd, as the manual says that drains do. It has no test.
