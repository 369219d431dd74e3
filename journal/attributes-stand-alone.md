# No step refers to another's attributes

Solvers give an input deck of 100 KB with every step, on every rank. To store it once, a writer used to send only its digest after the first time. That made a saved step depend on an earlier one's files:

- A value that was disputed [went with its step](bugs/disputed-value-goes-with-its-step.md), and later steps were published without it.
- No replaced value could ever be deleted, since a writer might still name it. So [expired attributes filled the quota](bugs/expired-attributes-fill-the-quota.md).
- Values lay in the layers of changes, so merging had to be bounded, and [replaced ones piled up](bugs/piled-attributes-exhausted-helpers.md).

## The design

1. A writer always sends its values. Long ones go in a part of their own, which is packed apart from the cells. No manifest names those packs, so the tidying after each step removes them.
2. The assembler stores a value of 4 KiB or more once, in a file that is named by the step that brought it and its digest. Layers only name it.
3. Deleting steps removes the layers and values in their range that the next kept step does not need. A later step can need an older file only if that one does, so one walk decides, and the assembler needs no lock.

Of the layers that go in a row, the first leaves its empty witness. A reader that still holds a deleted step then gets an error, not an older step's attributes.

The ending's digest is what it would be without the extra part. So a step that release 0.3.1 saved can be sent again.

## Costs

A repeated value crosses the network and the helpers' disks in every step. A step with long attributes has one more part for each writer, and one more pack for each helper that packs.

Steps that 0.3.1 saved may still name earlier values, and nothing in the store says whether one waits. So its runs keep all their attributes until the run is deleted.

## Options that lost

| Option | Why not |
|---|---|
| The pool refuses an ending that names a value which may be gone | Every commit would have to know what the store holds, and a step that is saved ahead could still lose its value. |
| One file for all of a step's long values | One lasting value would keep 4 MiB of replaced ones. |
| The assembler rewrites packs without their attributes | It would copy all the cells. |
