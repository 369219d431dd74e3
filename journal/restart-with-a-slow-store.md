# Runs stay busy after all helpers restart with a slow store

This is not fixed, and has no test yet.

**Found** by an independent test of the fixes to sending and handovers. Six helpers served 30 runs with ten open steps each. A relay then delayed each of their S3 requests by 1 s, and all were killed and started again. They served after 2.6 s, but all 30 runs were still BUSY after 60 s. 598ee29 saved them within 9.3 s. It showed again at b720177.

**Likely cause,** read from the code and not confirmed. The logs repeat that a helper has yet to show another that they have the same store. The anchor's check of a fellow's file waits in the control lane behind its own recovery for longer than `kPatienceWithLast`, so another helper takes the anchor and shuts the first one's gate, again and again.

**A second case,** seen once with a delay of 0.2 s: 11 runs waited 10 to 24 s, against 1.6 s at 598ee29. With no intact member all three members drive, each reads the store between its intent and its swap, and since 46a0e61 a rival's intent makes a swap lose.
