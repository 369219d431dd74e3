# A draft freed its input when the store failed

**Found by** the simulation: 4 of 1,860 seeds of `--whole` never put a closed run away. The one that we traced kept logging that some parts of a step "were not collected".

**Cause.** A draft with a fault reads the run's declaration, and freed its parts even if that read failed. The simulation runs work again after each call to the store, and so found no parts. A real helper runs it only once.

**Fix.** It returns before freeing them.

**Test.** The sweep of `simulate --whole`.
