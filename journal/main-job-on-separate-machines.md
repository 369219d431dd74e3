# The main job on separate machines, with repair from the sender and packs sent ahead

## The question

One machine has no real links, and its processes share one disk. On separate machines a link's two directions compete, and senders stall on hosts that others share. Three things can only be seen there:

1. Does a machine that is lost a second into a burst now add under 2 s to the stall? With 68db1369 it doubled the stall.
2. Do packs that are sent during the burst make steps visible sooner, and leave the stall alone where the directions compete?
3. Does one slow shard still hold up every simulation?

The smallest cluster that shows them is one eighth of the full load, on 25 VMs. The full load follows only if that passes.
