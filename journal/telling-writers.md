# Default runs, and telling a writer that nothing will be published

## The problems

Outside a batch system every job wrote to run `0`. A job that died in mid-step and its successor completed one step between them,
which was then published with the values of both. Separately, a job that numbered its steps from 1, skipped one or overlapped
its boxes had every block acknowledged and exited 0, and nothing was published. Both were reproduced on e6803db.

## What tells one launch from another

Seen in the environment of real ranks:

| Launcher | The same in all ranks, and new for each launch |
|---|---|
| Open MPI 4.1.4 | A random 128-bit key for its transports. Its namespace is only a 32-bit job number |
| Open MPI 5.0.11 | A namespace of `mpirun`'s host and process id. The key is gone |
| Intel MPI 2021.17 | `I_MPI_HYDRA_UUID` |
| MPICH 5.0.2 | Nothing |

The first guess was that MPICH would export its key-value space's name. It gives that only over the PMI socket, which belongs to MPI: its
descriptor may be closed or reused after `MPI_Finalize`, and children of a rank share it. So the rank reads `--control-port` from the arguments of the proxy that it descends
from. On one machine it adds that proxy's process id and start time, which makes the name unique. On several it adds the Slurm step, if any.
Otherwise only the port differs, and with `MPIEXEC_PORT_RANGE` set to one port, every launch on two hosts got the same run. So the pool numbers the launches that have one mark.

| Option | Why not, or why |
|---|---|
| Add the time of the start to the name | Machines on either side of any boundary would split the run |
| Pass over a run that is older than this machine's proxy | A proxy can start after another machine's ranks have opened the run, which would split the launch in silence |
| Record each machine's proxy, and pass over a run that has another for this machine | Needs no clock, but says nothing if the old launch died before this machine opened the run |
| Both, and join only a launch that has shown life since the proxy began | Launches with one port never overlap, so that is proof. Chosen. What is left in doubt is an error |

A rank gives only an age, so its clock does not matter. The signs of life are stamped by helpers, whose clocks do.

A launch of one task counts as a plain process, because `srun --pty bash` gives every program of the shell one step number. `srun` itself
was not run: the variables were checked against Slurm 22.05, and the tests set them.

## Knowing that a step will stay incomplete

Any rank may send any block at any time, so no set of saved blocks proves a mistake.

| Option | Why not, or why |
|---|---|
| Refuse a step that is out of order | Breaks out-of-order sends, and ranks that own different steps |
| A rank fails at `close` if it skipped a step that is still empty | False when a slow peer owns that step |
| Wait a while for peers | A rank must never wait for one |
| Count the ranks that have left | Exact for a default run, whose launcher gives the number. Chosen, and for the steps of a named run too |
| Record who has the run open, and judge the shape of a rank's steps | All that can be had for plain processes, or a launch in which only some ranks write. Chosen for those |

A process that sends steps 1, 2, 3 to a named run and closes looks the same whether it has the wrong `first_step` or a peer will start later and send step 0.
It gets the error, because that mistake is common and that division of work is not. Single processes often deal out steps in turn or in ranges, so those get only a line on standard
error, even though a forgotten `step_stride` looks like them. Whole launches seldom do, so they get the error. But they do share a run by fields, so blocks that a launch
never sends are not held against it. Nothing is lost by a wrong error: the blocks stay saved, and are published if the gap is filled.

Ranks that connect, or start a program, for each output are all away between outputs, and not in step. The count alone would call that a gap, so a rank that has come back vouches only for the steps before its latest.

The roster lives in the memory of the ledger's members. Keeping it in etcd or the store would take a write for each of 80,000 ranks. It travels with the ledger in a handover. Having
writers announce themselves again would not do, since those that matter have exited.

## Boxes and labels

Only the assembler sees all of a step's boxes. Carrying them in votes would find a fault without the store, but would make every commit larger. So `close` waits for publication instead. For one small step on a busy
32-core machine that took 24 ms in the median of 21, and 66 ms at most. When 100 processes finished at once, each took 47 ms in the median and 150 ms at most.

The first version had the helper hold a call until the step was published. An uplink takes a held call for a slow helper, and asks a second. So helpers answer at once, and only 16 ranks of a job, and the
last 16 to leave, ask again. The rest cost the pool one call to open and one to close.

A step whose blocks disagree on its time is still published, with no time. Refusing it would stop a run for good over a label.

## Finishing

If `finish` closed the run, the quickest of 2,000 ranks would cut off the rest. If it counted the ranks, it would fail where only some write. It therefore names the last step, and the pool closes the run when
that is published. The step has no default, since a rank's own last step need not be the run's.
