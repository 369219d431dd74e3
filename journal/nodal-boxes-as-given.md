# Keeping a nodal box as it was given

The writer changes a nodal box in two ways: it cuts a large one, and without holes it trims the last layers. Both showed, in [shared nodes](bugs/cut-box-took-shared-nodes.md) and in [salvage](bugs/salvage-cut-nodal-boxes.md). Only the options that were taken were built.

| For | Option | Verdict |
|---|---|---|
| Cutting | No cut | A call may have 4 GiB, and a part 64 MiB |
| | A flag for "continues the last box" | Threads that share a step mix their pieces |
| | Each piece has its *inset* from the given start | Taken. Other boxes keep their bytes |
| Trimming | Store boxes whole, as with holes | Such fields would lose raw statistics, features and pictures |
| | The layers in the record's header | The assembler holds every header of a step |
| | The layers as a *rim* of chunks after the box's | Taken. Manifests, readers and analyses never see it |

A rim is in no digest, so a block that 0.3.0 saved can be sent again. A raw block has a second digest on the wire, which guards its rim.
