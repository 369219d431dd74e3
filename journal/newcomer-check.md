# Reading the project as a newcomer

A model that had written none of the code followed the manual from a clean clone, and then read the tree. Another did
[the same again](#the-second-reading) after the first release.

## Using it

These worked as documented: `./run build`, `./run demo`, the manual's examples, Fortran and C++ against a checkout, and Fortran compiled
from the sources in a prefix with a space in its name. So did a pool in a relative folder named `my pool é`, with:

- ranks and readers forked by `multiprocessing`, and exceptions passed back from them;
- SIGTERM to a ledger member, or SIGKILL to a helper, and then deleting its folder;
- SIGKILL to every process, then `up`, with an old handle still sending and putting;
- `generate`, `verify`, `export`, `ls`, `show` and xarray.

On a second pool, `status` answered with etcd paused or killed, `up` resumed a stopped pool whose folder had been moved, and `verify`
found a deleted pack. Nothing was lost or wrong. What tripped was the first contact:

| Found | Now |
|---|---|
| `tidepool`, `tidepool --version` and a misspelt command all said "A subcommand is required". | They list the commands, give the release, and name the word. |
| `status` on a stopped pool gave a helper's address twice in a row. | Once. |
| An outcome's repr was `<Outcome.SAVED: <Status.OK: 0>>`. | `<Outcome.SAVED: 0>`. |
| The README did not say which Python to run, and its pointers to other languages and to exports were not links. | It gives the `export` line and Debian's Python, and links. |
| Linker flags were given only for an installed prefix. | Also for a checkout. |

## The tree

No module included one above it, but nothing held that. `tests/docs/test_source_tree.py` now checks the includes against the table in
[architecture.md](../docs/architecture.md). A search for functions that nothing calls found none.

| Found | Now |
|---|---|
| Three copies of raising the descriptor limit; the core count and parallel-for in `reader`, used by three other modules | `base/machine`, `base/parallel` |
| Two copies of the `posix_spawn` set-up, and a second waiting loop for the scheduler hook | `base/spawn`, `base/poll`. A hook now starts with default signals, as a plug-in does. |
| The C reading interface in one file of handles, memory, listings and values | `capi/reading.hpp`, `reading_runs.cpp`, `reading_steps.cpp` |
| Fortran's search for an array's strides, once for each kind of real | One included body |
| Tests of four modules in `tests/operate`, and two benchmarks under `tests/` | With their modules, and under `bench/` |

## Left as it is

| Looks wrong | Why it stays |
|---|---|
| Fortran's `send32`, `send64`, `put32` and `put64` repeat their arguments. | A generic binding needs a procedure for each kind, and each body is one line. |
| `local/launcher` and `load/children` fork, and do not use `base/spawn`. | One takes a lock between fork and exec. The other never calls exec. |
| `pool/private_file` and the POSIX store both write a temporary file and rename it. | One is a single small file for its owner alone. The other also creates exclusively, relative to an open folder. |
| `LocalPool` in the tests and `Service` in `tools/harness` both run commands on a pool. | `Service` adopts every orphan to count its CPU, so it can own only one pool in a process. Tests run several. |
| `status` fails when no helper runs, even if etcd does. | It asks the helpers, so that a user's token is enough. The message asks whether the pool is running. |

## The second reading

This one began at b99b1fb, after relays, shared packs, claims and the work on large bursts.

From a clean clone, `./run build`, `./run demo` and the README's first simulation worked as documented. So did a second pool on the same
store, which was refused the run until the first had stopped. Wrong folders and names got messages that name the cause.

The modules still include each other one way, and no new logic stood twice. Three files had two jobs each:

| Found | Now |
|---|---|
| `stage/intake.cpp`, 422 lines | `Intake` answers offers, and `Transfers` takes a block from its grant to STAGED. The first reading had left it, guessing that each half would need the other's state. Admission needs only five questions answered, and transfers need only the gate and the block limit. |
| `client/session.cpp` | `History` has what a rank has heard of its blocks, with unit tests. `Session` drives an attempt. |
| `stage/write_back.cpp` also spoke a holder's side of a shared pack | `PackSender` |
| Two headers named `patience.hpp`, about different waits | The one in `stage` is `writing_patience.hpp`. |

`simulate --seeds 3000` reported 207,561 simulated seconds before and after the splits, and 233,715 with `--crowded`.

The checks and the manual had fallen behind the code:

| Found | Now |
|---|---|
| Two planted bugs, `busy_after_commit` and `one_copy_only`, no longer matched, which stops that whole stage. | They match. |
| The hint for replaying a crowded seed left out `--crowded`. | It has the flag. |
| A sweep did not have to reach `offers_moved`. | It must. |
| The promises said that only faults cause IN_DOUBT. [Saturated links](several-machines.md) have caused it with none. | They say so. That is a limit still to be lifted, and the words do not mend it. |
| Several busy reasons and all new counters were undocumented, and two pages counted 4 threads for small store calls, not 16. | Rewritten. |

### Not mended: P6 in crowded seeds

CI runs 300 crowded seeds. Of 20,000 at 95a15e2, five failed. One left a stray pack, which 17ad370 mended. Four still break P6:

| Seed | Stall, ms | What the rank did |
|--:|--:|---|
| 12705 | 2,291 | A helper with a slow network staged the block in the second attempt. The rank put the commit off to a third, and then waited 633 ms for that same helper. |
| 16524, 18923 | 2,153; 2,140 | The faulty helper took 0.8 s to grant, and then made no headway. The user's retry had other bytes. `abandon` counts only the transfer's time, not the offer's, so that helper got a second attempt. |
| 17555 | 2,048 | It lost 1 s at a healthy helper that was slow to stage, and 1 s at the killed one. |

6bf3370 had CI sweep 5,000 crowded seeds, and those pass. It was taken out again: at this rate, any change of timing would fail it more often than not
until these are mended. It belongs back in then.

No seed makes a holder wait for room in a shared pack, because simulated blocks are tiny. `tests/publish/shared_packs_test.cpp` covers that.

## The third reading

From a clean clone, `./run build` and the README's first simulation worked as documented at 47046d3, and `./run demo` at 29f5888.
The modules include each other one way, and the largest source file has 328 lines.

| Found | Now |
|---|---|
| The resolver, the pool file and the helper's options each parsed `host:port` | `env/address.hpp`. `simulate --seeds 2000` reported 135,579 simulated seconds before and after. |

`client/staging.cpp` has grown by the budget's arithmetic. That reads the block's size, the rank's patience and the effort's history, and changes the
last, so a file of its own would share all of `Staging`'s state. It stays.

## The fourth reading

From a clean clone at f945956, `./run demo`, `./run build` and the README's first simulation worked as documented. The modules include each other one way, and no
logic stands twice in `src`.

| Found | Now |
|---|---|
| `stage/transfers.cpp` also ran prepare rounds through jams, and judged the disks' backlog | `PrepareRounds`, and `SyncBacklog` with unit tests. The simulation's counters were the same before and after, over 3,048 seeds of four plots. |
| The simulation's flags were listed three times in `main.cpp` | One table. |
| The README's example leaves `pool/`, with the pool's key, where `git add` takes it | It is ignored. |

`client/staging.cpp` has given `Effort` its own file, and stays as it is.
