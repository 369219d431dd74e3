# A quicker CI

**Problem.** CI took 40 to 49 minutes on 32 cores, and a full build 57 CPU-minutes. Every change waited for both.

## Compiling

Most of a file's time went to the project's own headers, whose coroutines and MessagePack adaptors are instantiated again in each file. CPU seconds for `hold/depot.cpp`, one trial each on a busy machine:

| Option | Time | |
|---|--:|---|
| As it was | 11.4 to 12.8 | |
| `-O1`; `-O0` | 11.4; 11.1 | Only parsing takes 9.3 |
| A precompiled header of the libraries | 10.0 | The first guess. The libraries are not the cost |
| One with `node/node.hpp` | 7.5 | It takes 17 s to make, after each change of those headers |
| A larger heap for GCC's collector | 9.8 | Costs memory |
| **Ten files of a module as one source** | 31 to 33 for the ten | Chosen |

A clean build of the product fell from 143 s to 83 s on an idle VM, though the product had grown. The price is that file-local names must differ within a module, and that an edit of one file compiles ten.
Three folders of tests still have such clashes, and are compiled singly. clang-tidy reads each file by itself, so a file that leans on its neighbour's includes is still caught.

clang-tidy on joined sources took 83 s for ten files, against about 200. It was not chosen, since some checks look only at the main file. Instead `tools/tidy.py` remembers what has passed, by a digest of every file that a source reads, its flags and the checks.

## Tests

Seven workers on three cores of a loaded machine passed 1,217 of 1,221 tests that should pass, in 5,689 s of test time. So a pool mostly waits, and needs under half a core.

| | Before | Now |
|---|---|---|
| Ordinary tests | A file for each of 8 workers | A test for each of 16, slow ones first, in a fixed mixed order: 308 s |
| Slow fault tests | A stage of their own, and two ran twice | In those passes, once |
| Tests that need cores | One at a time | Four at a time, on eight cores each: 89 s |
| The simulation under sanitizers | Alone, after the tests | Beside the other work that only computes |

Pinning ordinary tests to two cores each was not tried: their loads come in bursts, and shared cores give each more slack. Nor was computing at idle priority beside them, which would put the 2 s deadlines at the mercy of the file system's locks.

## Result

With empty caches CI took 1,505 s, of which 910 were the stages that only compute. That misses the target of 1,200 s. What remains is mostly the simulation's bursts, clang-tidy and the builds under sanitizers.

Five expected failures are still not strict, since each depends on the machine's speed or on a race. Three of them passed in each of two runs on a quiet machine.

## A second pass

CI had grown back to 36 minutes, and nothing recorded where they went. Its summary now gives each stage's start, end and CPU time, and how many cores were busy meanwhile, so a stage that ends alone shows.

| Change | Why |
|---|---|
| The model's two long searches start first, side by side, and the other lanes give way to them | They have one thread each, and ran one after the other for 4.5 minutes at the end of a lane |
| CTest's simulation tests run with the sweeps, and only those that no sweep repeats | They ran again among the timed tests. 26 of the 43 are the first seeds of a sweep. `tools/unswept.py` compares the commands, so a new test or a shorter sweep cannot drop a seed |
| `--lost-stripe` is swept once | The sweep with `--coverage` has the same seeds |
| The fuzzers follow TSan, not the linters | clang-tidy on some 800 sources is the longest lane with empty caches |
| The other programs are downloaded in the background | The TSan build waited for them |
| clang-tidy takes the longest sources first | So that none ends alone |

The sweeps were the first suspect, but take only about 4,300 CPU-seconds, a little over two minutes of the machine, judged from 2 to 20 seeds of each.
Not chosen: more Python tests at once, or computing beside them, which would cost the slack of their deadlines; and skipping the model while its files are unchanged, which needs a cache that CI does not keep.
