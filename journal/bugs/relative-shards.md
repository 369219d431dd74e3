# Relative shards were made in one folder and sought in another

**Found by** an independent test, once.

**Symptom.** `up --store 'shards://s1|s2'` made the shards in the current folder, and no helper started.

**Cause.** A location with `://` was left as it was, so each process resolved the shards against its own working folder.

**Fix.** Each shard is resolved as a single folder is: against the current folder on the command line, and against the file's folder in a pool file.

**Test.** `tests/cli/test_operator_files.py::test_relative_shards_lie_in_the_current_folder`, which fails on 598ee29.

**Cost.** Helpers that were started elsewhere than in the folder of a pool file with relative shards now look in that folder.
