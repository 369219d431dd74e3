# Adopting as a new run

**Problem.** `adopt` gave a run's ledger to a second pool. A pool that is only cut off from the store cannot tell that from an outage, in which it must go on acknowledging. So those blocks were lost.
[Keeping them failed](bugs/two-pools-served-one-run.md), and narrowing the window took leases on every vote, drafts of every manifest and a wait of 5.5 s.

| Option | Outcome |
|---|---|
| Stop acknowledging when the store is silent | Breaks the promise that sends go on through an outage |
| Move the old folder aside, and keep the name | An object store has no rename |
| Declare a new run after the last published step | Chosen. The two pools share no file, so nothing has to be fenced |

The timeline joins the two runs, as it does after a restart. A run counts a field's `every` from its own first step, so the new run starts at the last step in which all fields are due, which may repeat a few.

**Cost.** The job must be given the new run name and first step. Blocks that the old run had saved in unpublished steps do not carry over, where those of its last snapshot used to.
The old run stays open until its pool returns, since closing it would take that pool's acknowledgements back.
