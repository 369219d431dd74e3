# An ADIOS2 engine, through an interface that hides what an engine needs

## The problem

A code that uses ADIOS2 should reach the pool by its XML alone. A probe plug-in, and then the source of 2.12.1, showed that a plug-in gets an `IO` and `Variable`s and little else:

| Hidden | What ignoring it does |
|---|---|
| The memory selection | Ghost cells are stored as data, silently |
| The array order | Fortran's arrays are scrambled, silently |
| The communicator. It is passed only under a macro that is off in ADIOS2's core, also in MPI builds | No count of writers |
| The file's name | Two files of one IO become one simulation |
| A variable's link to its engine, when reading | `Min` and `Max` give 0, and a block selection has the first block's size |

## Options

1. **Parameters for all of it, and the rank from the launcher.** This was the plan. Nobody can state ghost layers in XML, and a forgotten `Order` gives wrong data.
   The launcher's count is wrong for any file that a sub-communicator opens. It was not built.
2. **Derive from `core::Engine`,** as plug-ins did until 2.11. 2.12 installs none of those headers, so we would have to carry dozens of them.
3. **Read the few facts from ADIOS2's objects.** Chosen. The memory selection needs no layout: `core::InferSelection` is exported and declared in an installed header.
   The rest is three structs in `internals.cpp` that repeat the first members of ADIOS2's classes. The library's name pins the version to 2.12, and each struct is compared with
   what the public interface says before it is trusted. An engine finds its own file by calling each of the IO's engines, and seeing which call arrives.
4. **Also replace the virtual table of ADIOS2's engine object,** which would give spans and `Flush`. Built later, as `forward_data_writes`. At first it was not: it changes another library's behaviour, where 3 reads it and
   sets two members of variables that we define. Both throw, so neither is wrong silently. openPMD uses neither with an engine that it does not know.

## Smaller decisions

- **When a deferred array is read.** The manual allows any time until `PerformPuts`. BP5 copies arrays under 4 MiB at once, so a program that reuses a small buffer works there,
  and so does one that fills a large buffer late. Only BP5's own rule keeps both right.
- **Each `Open` is [a run](adios2-openings.md).** Readers need `Close` to end the stream, and a finished run takes no more. Finishing at exit instead would hang a reader in the same MPI job.
  The timeline already means what is needed: a run from step 0 replaces the file, and a later one appends.
- **Attributes.** openPMD reads them by exact type, and has names such as `__openPMD_internal/...`, which are reserved here. One text with all of them would hide them from
  xarray and ParaView. So they are plain attributes, with notes where name or type is lost, on a scalar that also carries the layout's version.
- **Holes.** WarpX's refined level covers part of its shape, so floating-point arrays allow holes. Integers would need a fill value, and 0 would mask real zeros.
- **No path to ADIOS2 in the library.** With one, CMake warned that conda's `libzstd` would hide the system's, and a package would name its builder's folder.

## What the comparison with BP5 found

One program prints all that can be read of 13 types in five kinds of variable, about 2,000 lines. The first guess was that any difference would be ours. Both were BP5's:
it turns single values of `char` into `int8_t`, and takes a deferred array's extremes at the `Put`, before the array is filled. The test avoids both.
Reading BP5's source found one fault of ours: a box selection must override an earlier block selection of a global array.

## Every method of the engine class

`core::Engine` of 2.12.1 was read against `PluginEngine` and BP5's writer, for calls that a plug-in loses in silence.

| Methods | For this engine |
|---|---|
| `BeginStep`, `EndStep`, `CurrentStep`, `Put`, `Get`, `PerformPuts`, `PerformGets`, `MinBlocksInfo`, `Close` | Passed on |
| `Flush`, `GetMetadata`, spans, structs, `AllStepsBlocksInfo`, `GetAbsoluteSteps`, `DebugGetDataBufferSize` | Throw |
| The two locks, computation blocks, and the notices of attributes | Hints, which change no result |
| `PerformDataWrite`, `VarShape`, `VariableMinMax` | Not passed on, and made up for in `internals.cpp` |
| `BetweenStepPairs` | Was always false. Now set |
| A reader's `Steps` | Counted only those read so far. Now all that are published |
| `Open` for random access | ADIOS2 tells a plug-in `Read`, so it cannot be refused. Nothing is defined, as the manual says |
| Derived variables | Were left out. Now throw. The ADIOS2 of the tests is built without them, so that has not been run |
| Destruction without `Close` | ADIOS2 warns. The run is not finished, so readers wait until `tidepool close` |

`tests/adios2/random_calls.py` compares random sequences of calls with BP5. It avoids two more of BP5's own faults: its reader throws for an attribute that changes its type, and its minimum of a lone infinity is the largest finite number.

## Speed

The least that a step can cost is one copy. The figures are in docs/adios2.md. A small array costs 7 to 8 µs through Python, as with SST.
Reading small arrays is the worst gap: 31 to 40 µs each, where uncompressed BP5 takes 11 to 12, since each `Get` reads by itself. Gathering the deferred ones has not been tried,
and would matter more on S3.
