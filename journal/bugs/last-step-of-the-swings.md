# The last step of the swings stalled

**Found** in the project's own [measurements](../one-machine-figures.md#the-swings): 3.0 to 4.8 s with no fault, against 1.2 s for the first step.

**How it showed.** On six cores, `tools/swings.py --sizes 12 48 12 --simulations 7 --period 8 --view-delay 8` gave 3.4 s against 1.3 s. The last step was as slow with no resize at all, while no answer took over 0.3 s. So the ranks began late.

**Cause.** The generator, and not the pool. Thousands of its ranks share a thread, and each hung up as soon as its last block was saved. That, and the end of their uplinks, took the CPU of the ranks that had yet to send.

**Fix.** A rank hangs up once no other of its process is sending. That command then gave 1.7 s against 1.3 s, in one run. The full size was not run again.

**Test.** `tools/swings.py` itself fails for such a step. CI has no test, since it shows only as time.
