# VTK with a newer expat could not open exports

conda-forge's ParaView 5.11.0, with expat 2.8.5, failed on 114 of 120 exported images and 54 of 120 files of points: "not well-formed", at the first byte of the arrays.

VTK reads 4,096 bytes at a time. At `<AppendedData` it hands expat the name (13 bytes), the attribute (15), `/`, `>` and a made-up end of the document (12), and stops if expat has reported the tag.
Since 2.6, expat does not try an unfinished tag again until it has twice as many bytes, or its buffer is nearly full. It tries at 28, and 56 never comes.

| Option | |
|---|---|
| Base64, which needs no attribute | A third larger, and arrays are written in pieces at any offset. Not built. |
| Spaces before the tag, so that a read ends inside it | Chosen. It adds under 4 KiB to a file, and is plain XML to every other reader. |

If a read ends n bytes into the tag, VTK hands over the rest byte by byte, and expat tries again at 2n. That must be from 30, where the tag is whole, to 42.
A sweep of n from 0 to 39 agreed: exactly 15 to 21 opened. Exports use 18.
