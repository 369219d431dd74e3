# The compiler made a restarted member pass for intact

**Found** by the simulation, in one seed of eight, after a change that only added a file to `helper/ledger`. Members answered a seal as restarted, and the driver took them for intact. They refused its nomination, so the ledger waited for ever. With one member really intact, only that refusal stood between this and an old disk being trusted.

**Cause.** GCC 12.2 at `-O2`. `tl::expected` zeroes its first byte, and then moves the value in. In the code that hands a reply to its inbox, GCC kept that zero across the call of the move constructor. The byte is the first of both the value and the error, whose types differ.
It depends on what is inlined, and so on which files are compiled together. A small program did not show it.

| Flag | That function |
|---|---|
| `-fno-tree-sra` | Still wrong |
| `-fno-ipa-modref` | Right, but this covers only calls |
| `-fno-strict-aliasing` | Right. Chosen |

Any `Result` may be hit in the same way, so all the C++ has the flag. Earlier builds are not known to have been hit.

**Test.** Any sweep of `simulate --blackout` or `--restores` fails with such a build.
