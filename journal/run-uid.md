# A uid for each run

**Problem.** A run was known by its name, and a name can be used again once its folder is moved or deleted. Two expected failures showed it: a removed run's handle sent blocks into
its namesake, and the blocks of a run that was archived with half a step were written to a new folder in its place. A holder that found the namesake's manifest also dropped its records as published.
Earlier fixes compared the declaration's sequence number in the entry, the ledger, the note, the session and the writer's trail. Each covered one path, and no block carried the number.

## Where the uid goes

| Option | Outcome |
|---|---|
| A field in each message | Not built. Every message, map key and seal would change, and one that was missed would fail silently |
| Folders named by uid | Not built. Users and released readers know `NAME/RUN` |
| Inside `RunId`, and part of its equality | Chosen. Messages, seals, journal entries and maps got it with no edit. Only opening and the operator's commands look up by name |

etcd keeps one entry for a name. A copy of etcd may lag, so another uid there proves nothing: only the store can say that a run is gone, and a helper remembers that for 2 s to tell senders.
Ranks and the load generator may compress a block before they have opened the run, so the helper takes a record's uid from the offer.

Runs of earlier releases get a uid from their name. A hash of the declaration would tell two such namesakes apart, but the journals and etcd entries of those releases have only the name,
and a helper must read its journal while the store is down. A new run never has that uid.

## Writing a run's files

`write_run_file` reads the declaration before and after the write. If the uid is not there, the file goes to `.removed/UID/NAME/RUN/`, and returns when the run is next opened, closed or assembled.

| Option | Outcome |
|---|---|
| Keep the records on the helpers until the folder is back | Not built. A deleted run would keep helpers from draining for good |
| Check only before the write | A paused helper writes long after its check, and then releases the record |
| Check only afterwards | Makes the folder for a moment on every such write, and `mv` of the archive then lands inside it |

A file that has landed in a namesake's folder is left there. If that run has the same values, its assembler may have taken the file already. Otherwise it goes with the step's other garbage.

**Cost.** Two reads of the declaration for each pack, and one for each manifest that a holder finds.

## The votes of a run that is away

After a kill, restarted members dropped such a run's votes at their next drain, so its records lay aside and no longer counted. If etcd still has the run, they now go on and park it aside. If it has not,
no ledger can move, for want of the declaration. Each member then leaves its copy aside as it drops it, and the last one merges them and writes the parked epoch. A quorum of copies would not do:
a member that has left one may later accept a successor as a blank, with a fellow that has not. If the folder returns when only some members have drained, the ledger waits for `forget` as after lost disks.
