# An ADIOS2 opening never joins another's run

**Problem.** Each rank tried the names `Run`, `Run.2` and so on until one looked free, and then worked out where to append. A rank cannot tell its living peers' run from a dead job's, so restarts
[mixed steps](bugs/append-after-a-kill-shifted-a-rank.md) or [wrote out of sight](bugs/adios2-jobs-joined-killed-runs.md). Three rounds of special cases each broke another program.

**Choice.**

1. The name is computed from the launch's key, the communicator's members and the count of openings by those members. A file of one rank takes its process's token for the key.
2. An append declares its run, closes the runs before it, and only then reads their end. A closed run's end is final, so all ranks find the same.
3. With `Finish=false`, each `Open` asks its own ledger whether the run has been closed. That needs no store.
4. Each step notes its file's path. A code with a file for each step begins at the first step of that path in the newest run that has one, or at the end if the path is new. The pool keeps a note of each path, which [outlasts expiry](bugs/rerun-after-expiry-appended.md).

A run is declared before its predecessor is closed, or a reader would see the newest run closed and end its stream.

| Option | Why it lost |
|---|---|
| Count openings without the members | Ranks 0 and 1, and then 0 and 2, would count differently. |
| Broadcast a name | The plug-in cannot reach its communicator in `Open`, so the first step would wait for a peer. |
| Put the first step into the declaration, where one create wins | The predecessor must be closed anyway, for rule 3, and that already makes the ranks agree. It would also be closed before the new run exists. |
| Follow an unfinished file of the same launch at once, after its last begun step | The later run's steps would be published before a slow rank's earlier ones, and a reader would pass those. So the append waits, where BP5 would have waited in `Close`. This arises only if the slow rank has no part in the new file, since ADIOS2's `Open` duplicates the communicator. |
| Let a job that writes anew close its predecessor too | Jobs of a sweep often use one file name at the same time, and would end each other. It [leaves a note](bugs/appends-that-differ-from-bp5.md#a-file-that-is-written-anew-in-an-outage) instead. |

**The members** come from `MPI_Group_translate_ranks`, which is local. The engine has no `mpi.h`, so it finds the calls through the library that implements ADIOS2's communicator. Only the handle of the world differs between MPIs.
The tests' ADIOS2 is built with MPICH. Open MPI 4 is run only with a stand-in for that library, and the standard's ABI has not been run.
The first try crashed under Open MPI: a program that names `MPI_COMM_WORLD` gets its own copy of that object, and the library's is then empty.

**Cost.** An append after a kill waits for a close. Two jobs can no longer append to one simulation at once.

**Tests.** `test_openings.py`, `test_appends_after_kills.py`, `test_appends_in_outages.py` and `test_reading_files.py` in `tests/adios2`.
