# A conflict that came before its turn was forgotten

Seed 1537 of `simulate --whole` had a second program on a seat get BUSY for ever. A conflict is found when an ending is staged, which may be before the previous ending is saved.
Only a refusal of the very next step was kept, so later endings waited for one that nobody would send again. Every refusal is now kept until its step is tried anew.
