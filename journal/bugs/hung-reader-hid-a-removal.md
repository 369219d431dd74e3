# One hung mount hid a removal from every helper

One helper looks in the store for all of a run's writers. It said at once that it had the request, and was then given 2 s. But `open` waits 0.3 s for a look, and then takes the store to be down and the run to be there.
So with that one helper's mount hung, a job that was run again after its folder had been removed joined the removed run. Its block was SAVED, as a resend, and no step appeared: in 3 of 3 tries.

**Fix.** A helper that has no answer after 0.2 s looks too, and the first look that succeeds counts. That leaves its own look the 0.1 s that it had before looks were shared.

The price is that with a store slower than that, each helper that is asked reads it, one look at a time. That was not measured. From outside, a slow store and a hung mount look the same until it is too late.
