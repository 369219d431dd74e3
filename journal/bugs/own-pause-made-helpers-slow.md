# A sender's own pause made it wait for a paused helper

**Found** by the seeded simulation, in one seed of a thousand, after another change had reshuffled them: a block waited 2.001 s with one faulty helper.

**Cause.** The rank had been paused for 1.6 s with two copies under way, and took that for both helpers' time. Two slow helpers raise the limit for lateness, so its next copy, to a helper that
was paused, was never hedged within an attempt.

**Fix.** A copy during which the sender's own timer came over 150 ms late gives no sample.

**Test.** `Spreading.ASendersOwnPauseDoesNotMakeHelpersLookSlow`. The seed then stalled for 0.34 s. It cost nothing that was seen.
