# One build of a plug-in for each result

**Problem.** Each helper ran whatever file it had under the plug-in's name. With three helpers on a build that sums and two on one that gives 1,000 times the sum, steps were "ok" with the answer of neither.
A helper with no such file made the whole pass fail for good. The merge ran only at the assembler, so its folder decided too.

**Choice.** The process that loads a plug-in takes the SHA-256 of its file. The first share's answer fixes the pass's build, and later shares and the merge name it. A helper with another build, or none, refuses before it reads a block, and is not asked again in that pass.
The merge travels as one more share. A plug-in fails as "not installed" only once every helper has been asked.

The first share goes to the assembler, so that a run's results do not flip between builds from step to step.

| Option | Why it lost |
|---|---|
| Helpers announce their builds in the view | Each would have to watch its folder, which may be a mount that hangs. The view would grow for 80,000 ranks that have no use for it, and a file can change after it was announced, so the check at loading is needed anyway. |
| Ask all helpers before each pass | A process on each helper for each field and step, also in a pool that is in order. The chosen way adds none there. |
| The assembler sends its file | It needs the file itself, and the libraries that the file loads. |
| Refuse a helper whose plug-ins differ | No plug-in could be replaced in a running pool. |
| Load a private copy from memory | A plug-in could no longer find its libraries by `$ORIGIN`. |

**A file that changes under the process.** `cp` writes into the file that is mapped. The process checks the file's size and time before it answers and when it crashes, and reports a change as an interruption.

**Cost.** A name with a typing error is looked for on every helper, in each pass. One more is asked at once for every eight that have refused, which makes about 40 rounds for 512 helpers. That was computed, not measured.
Shares that were refused are sent again one after another, so a pool in which few helpers have the build analyses more slowly.

**Tests.** `tests/analysis/test_plugin_builds.py`, `Plugins.AnotherBuildNeitherMapsNorMerges` and `Plugins.OneThatIsOverwrittenWhileItRunsIsInterrupted`.
