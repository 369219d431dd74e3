# Deletion on proof

Testers made [windows and expiry](windows-and-expiry.md) delete steps that were to stay with one failed call, one wrong clock, a withdrawn rule or a moved folder.
Each time something that was missing or old had passed for a fact. Keeping data too long costs room, and deleting it too soon cannot be undone.

## What goes

`decide_thinning` is a function of the note, the rules, the time and each step's facts, and stops at a step whose facts are missing. So fewer facts only make less go.

| Option | Why not |
|---|---|
| Delete nothing in a visit that has met any error | In a full store the window fails, and expiry must make the room |
| Count the last steps from the marks, listed twice | Two listings can both be torn, and an absent mark would still make a step count |
| Read the last N manifests in each visit | Quadratic for a large N |

The note keeps the ranges that count. That cannot go stale, since `rm` and expiry take a step only with all older ones.

## Proof of windows

Receipts lie in the source's folder, so a rename or an archive takes them along. Moving the whole note there was simpler, but a paused visit can overwrite it with an old one.
A receipt is written after its window, from the manifest that won. That also serves windows of earlier releases. Written before, it would have had to bind rivals whose plans differ after an `rm`.
The seeded test found the gap that this leaves, in seed 422: a crash before the receipt, and then a rename, published that window twice. So the folder also notes each window as it is begun.
Seed 432 did the same with a deed that was decided and not yet done. With both fixed, 25,000 seeds passed.

## Grounds that can be withdrawn

Reading the rule again before each deletion leaves a pause between the two. A grace period only makes the pause longer. Instead the pool writes its deed and then reads the rule, and `expire` writes the rule and then lists the deeds.
If the command only waited for those, a dead helper would block it for ever. If it carried them all out, it could do one whose writer had read the rule before an earlier change. So an exclusive create gives each deed a verdict,
and whoever finds one that is decided finishes it. A verdict counts only while its deed is there, so both can be removed. Closing a run of windows uses the same files.

## Clocks

| Option | Why not |
|---|---|
| The dean picks a visitor in another domain | The step's date is still one clock's |
| Count an age from when two helpers first saw the step | A rule that is set later would count from then |
| The store's clock alone | It is one machine's too |

Each helper takes the median of its clock and four other domains', and counts on by its monotonic clock. Of two clocks the later dates a step and the earlier ages it, so a wrong one can only delay.
A pool whose helpers and store are all on one machine has one clock.

## Orders

A token's order is hedged, so two helpers may hold it. A deadline in it would need clocks, and a pause can follow its check. It names what its sender saw instead.

## Cost

With three helpers on three busy cores and a folder store, two runs each: dropping 1,000 tiny steps ended 3.8 and 4.8 s after the job, against 2.9 and 4.3 s before. 300 windows of one step ended 6.2 and 6.6 s after it, against 3.4 and 3.6 s. That was before a window's draft got a file of its own.
