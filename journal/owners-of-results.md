# Who may read a user's results

## The problem

Tokens governed only writing. In a trial of a shared pool, users could read each other's results, since files got the helpers' umask, and could not delete their own, since they
belong to the helpers' account.

## Options

Only the last was built; the others fell on paper.

| Option | Why not |
|---|---|
| Give the files to the user | `chown` needs root, and an owner could then change a ledger under the pool. |
| Serve reads through helpers | Readers would need a running pool, and lose the speed of the store. |
| An access list on every file | Naming a reader would touch every file, and could be left half done. |
| Make the folder, then set its list | It is open in between, and for good after a crash. Any write of a late pack can also make it again. |
| Make every simulation's folder 0700, and open those of the pool's key afterwards | Folders go with their last file, often on shards. One person's pool would get closed folders at random. |
| A mark outside the folder, which every maker of folders reads | Chosen. A store without marks behaves as before. |

## What followed from it

- Readers are empty files, one each. Two changes cannot undo each other, and no new format is needed. The access list is derived from them: whoever sets it reads them again afterwards, and repeats
  if they have changed.
- Opening a run sets the list only if the folder admits nobody yet. Otherwise one helper whose machine cannot look up accounts would shut the owner out again.
- A reader that waits for a new simulation can look between the making of the folder and its list, and would be refused for good. So a new folder has the sticky bit until its list is set, and until then counts as absent.
- A default list makes all below the folder readable. Without it, helpers with umask 077 would write files that the owner cannot read.
- With no account or no access lists, the choices were to refuse the job, to leave the results open, or to close them. Refusing loses a job's output, and open cannot be taken back. Closed can be mended later.
- `rm` with a token runs the same function in a helper. It has threads of its own, one for each user, since `rm --all` can wait for a minute.

## Left open

A process that is already inside the folder keeps its access.
