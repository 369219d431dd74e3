# Launches from hosts of one name mix

**Found by** a tester of C, Fortran and launches.

**How it shows.** Two MPICH launches that start together, from heads with one host name and port range, mix a step and leave their other blocks unpublished. Both exit with 0.

**Cause.** A launch's mark is the host name and port of `--control-port`, and a machine joins the newest living launch with its mark.

**Fixed in part.** Before a machine joins the newest launch, the helper looks at the four before it. If one lacks that machine too, and has shown life since the machine's ranks were started, `open` is refused.
That covers launches whose same machines open first. `test_so_is_one_that_two_living_launches_with_its_address_await` shows it.
The tester's script now times out, since its ranks wait for the turn of one that is refused. With the turn passed on at exit, both launches fail and no step is mixed.

**Cost.** After a launch that died before all its machines had opened the run, the next one's may wait up to 10 s, which is longer than the living are silent. `open` allows 15 s for that whatever its timeout: a tester found that a shorter one failed each launch in turn. Each machine makes up to four more reads of the store.

**Left.** If machine 0 of one launch is followed by machine 1 of the other, the pool has heard exactly what one launch would say. Only a better mark can tell, and none of these serves:

| Mark | Why not |
|---|---|
| The head's address, as the proxy has it | It differs between the machines of one launch, and two clusters may both use the same private one |
| The ranks' folder, arguments or variables | They may differ within a launch, and be equal in two |
| The name of the launch's PMI store | Only the PMI socket gives it, which is MPI's own |

The last was tried outside the library. MPICH 4.0.2 and 5.0.1 answer `get_my_kvsname` with a name that has a random number, and is the same on two machines. Under 5.0.1, asking before `MPI_Init` or after it did no harm, and nor did asking after `MPI_Finalize`.
But a forked worker that kept asking while its rank started MPI ended the job with status 255. The library cannot know when the socket is idle, so every MPICH job would bear that risk for the sake of heads with one name.

While the store is down, the elders know only the newest launch, and make no such check. `tidepool run` avoids all of it.

**How it ended.** The pool no longer tells launches apart: each rank [computes its run](../computed-runs.md) from a token of its job. A launch with no token is refused at once, on every machine. `test_launches_that_look_alike_but_for_their_jobs_share_no_step` shows the first, and `test_a_launch_on_several_machines_that_may_look_like_an_earlier_one_is_refused` the second.
