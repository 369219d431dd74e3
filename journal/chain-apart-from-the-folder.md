# The ledger's chain lies apart from the run's folder

## The problem

A run's chain of epochs lay in its folder, so a user who restored the folder also rewound the judge. The run then used its epoch numbers a second time, with other values, while helpers still remembered the first.
The pool guessed which attempt each copy, link and piece of work belonged to. [Four rounds of fixes](bugs/restored-run-was-refused.md) left a [late assembler](bugs/late-assembler-spoils-a-restored-run.md) and a [woken member](bugs/woken-member-wedges-a-restored-run.md) that could spoil the restored run.
No further check could help, since a pause can follow any check.

## The choice

The chain is in `.ledgers/UID/`, behind `ChainStore`. Nothing there is removed, so a number is never used twice, and the higher of two epochs is always the later.
A folder that lacks what the chain names is read-only, and `tidepool restore` goes on from it under a new uid. A late request knows only the old uid's keys.

The folder keeps copies, which readers and archives use as before. They also prove what the folder has:

| Copy | Written | A folder without it |
|---|---|---|
| The link that opens the run again | Before the link is decided | Is from before that opening |
| The snapshot | Before the parking is decided, unless the folder is away, which the link then says | Is from before that parking |
| The manifest of the last published step | By the assembler | Is half copied |

The first two come before the decision. Written after it, a driver that died in between would leave a folder that looks like a backup.

The chain also has the declaration. A ledger can therefore move and park while both its folder and etcd's hint are gone, which [drained members](bugs/drained-votes-were-left-aside.md) needed.

## Options

| Option | Why not |
|---|---|
| One chain for each uid | A copy under another name has the uid too, and earlier releases let both go on, so a killed pool may have two open. Each name has a chain |
| A new uid for every copy or rename | It links or copies every file, where a complete idle folder only needs its last link. That link competes for the key of the chain's next one, so a rival that saw another folder loses |
| No links in the folder | Readers of an archive could not tell an idle run from an open one, and users may not read `.ledgers/` |
| Taking an open link from a folder whose chain is missing | Members drop their tombstones once the chain has a later link. With the chain gone, old disks could then pass for the ledger. That run stops |
| Moving earlier chains by a command | They are read where they lie, and the first new link goes to the chain. So an archive of any age opens |
| Reading the chain before and after each pack | Three more requests for each check, in the slowest part of a burst. A helper that has the run open checks the one link that it knows of. For any other run it reads the chain |
| No check while the run is open | If an earlier copy is swapped in, saved blocks would go into it, and be deleted with it |

## What stays of the guessing

- A helper's disk from an earlier release may have a copy of an attempt that a restore abandoned. Such copies are held back after a start, until the folder shows that they are its own.
- A copy that was made during the opening that is at work cannot be told from the folder. If it is swapped in, the run goes on in it. The steps that it lacks read as damaged, and are in the other folder. No step gets two values.

## Checks

`tests/model/restores.pml` holds, and breaks without each of its seven rules. `tests/ledger/chain_test.cpp` tries every earlier backup, and the chains of earlier releases.
`simulate --histories` holds requests up past a rename or a restore. It found one bug in the first version: an opener that had looked at a name just before a restore took the restored run for new, and began a chain over its past. The first link's driver now lists the folder's links too.

## Cost

A new run takes one more small file, and a parking two. Every link and snapshot stays in `.ledgers/`, also after `rm --all`. A backup of a whole store must include that folder, or its open runs need `tidepool restore`.
