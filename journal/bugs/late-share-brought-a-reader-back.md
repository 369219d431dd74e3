# A `share` that came late brought a reader back

**Found** by following a tester's lead on `expire`.

**How it shows.** A helper is paused with `share --add everyone` in hand, and another carries it out. The user removes that reader. The first helper goes on, and the results are public again.

**Cause.** The command gives its order to further helpers while one is silent, and each carried it out.

**Fix.** An order has a random ticket. Whoever carries it out leaves an empty file of that name before it answers, and whoever finds that file only shows the list. Numbering the changes, as for [rules](late-order-hit-the-next-run.md), would make commands that run side by side conflict.

**Test.** `test_an_order_that_a_helper_comes_to_late_brings_no_reader_back`.

**Cost.** An empty file for each change. A helper that is paused between its look for the ticket and its write can still act late.
