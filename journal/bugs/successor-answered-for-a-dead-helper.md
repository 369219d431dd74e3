# A new helper answered for the dead one whose address it had

**Found by** the simulation, in a seed of `--whole`.

**How it showed.** A writer was told that some arrays of its step were lost with helpers' disks. They were on the intact disk of a helper that had been killed.

**Cause.** The search asks each listed helper what it holds, by address. A new helper had just taken the dead one's, and said that it held nothing. The search behind `status` asks the same question.

**Fix.** The question names an incarnation, and any other refuses it.

**Test.** Only the sweep of `simulate --whole`, where 1 seed of 2,000 showed it.
