# A helper that woke from a pause declared a finished run again

**Found** by the tester of the record. The run had been renamed, so its name was free. The empty phantom became the simulation's newest run.

**Cause.** A request has no age, and the helper found old ones in its sockets.

**Fix.** At first a helper noticed that its loop had stood still, and refused for a moment. That missed [requests which the network had delayed](late-open-declares-a-phantom.md), whose fix and test now cover both.
