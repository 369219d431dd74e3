# After a power loss on every machine, senders needed 7 to 18 s more

**Found** by an independent check on several machines. Its cause was not known.

**Cause.** A sender has two links to a helper, and a power loss closes neither. The control link is made anew once it has been silent. The one for bytes stayed, so the first part that went to the restarted helper
met a reset and was lost. No call waits on that link, so nothing told the copy, which had its credit and waited until it was late. Each hedge during the outage had doubled that time, up to 20 s.

**Fix.** A copy starts again as soon as its link for bytes has closed. A view that shows a helper restarted closes the old links to it and ends its rest, and [a dark machine](dark-machines-stalled-ranks.md) no longer doubles any wait.

**Tests.** `test_senders_go_on_soon_after_every_machine_has_lost_power`, and `ACopyWhosePartsAreLostWithTheirLinkStartsAgainAtOnce`. With outages of 2, 4 and 7 s on one machine, one run each,
senders needed 3.9, 5.0 and 10.8 s once the helpers served again, and now 1.3, 1.3 and 1.6 s. The check on several machines was not repeated.

**Cost.** None was measured.

**Wrong guesses.** The wait of 5 s for a pool that is silent throughout was the first suspect, but with blocks of 16 KB, which need no second link, senders were back within 3.1 s. The fix for dark machines alone left up to 9.2 s.
