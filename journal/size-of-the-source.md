# What release 0.4.0 added to the source, and what it deleted

`src/` has 126,999 lines, against 101,246 in release 0.3.1 (68db1369). That counts every line of every file, comments and blank lines included.

The plan was that each new mechanism would delete the one that it replaces, and that the clients alone would lose about 1,700 lines. The old mechanisms are gone, but only one of these commits left fewer lines than it found.
The table has the commits that deleted whole files. Later fixes to each redesign are not in it.

| Redesign | Commit | Added | Deleted | What went |
|---|---|--:|--:|---|
| Each rank computes its launch's run | 2d9ba2d7 | 955 | 1,280 | The helpers' table of launches, and the ranks' search for their run |
| A run's chain lies apart from its folder | 28109551 | 985 | 879 | The ledger's bequests, doubts and lineage |
| A step gets its index late | 2a2485b0 | 337 | 334 | The writers' seat board |
| No step refers to another's attributes | ba15020e | 577 | 279 | The writer's memory of the attributes that it had sent |
| Copies are told from originals by counts | eadfdc09 | 1,297 | 293 | The guess at which store is the original |
| Runs of earlier releases are marked once | b9cb89ff | 370 | 125 | The helpers' handling of earlier runs, and `migrate`'s guesses |
| Steps are published on the writers' word | 9b1885a5 | 1,049 | 366 | The search of every shard for a step's packs |

Over half of the growth is in five folders: `helper/hold` (4,437 lines), `common/store` (3,408), `common/codec` (2,348), `helper/upkeep` (1,723) and `results/reader` (1,686).
The data path was not rebuilt around extents, so nothing of it was deleted.
