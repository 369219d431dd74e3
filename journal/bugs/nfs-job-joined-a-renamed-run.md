# On NFS, a job joined a run that had been renamed

**Found by** a tester who read public reports, on a mock of the NFS client's cache of names. A run's folder was renamed on another machine, and a job opened the name 3 s later. Its steps were published in the renamed run, with no error.

**Cause.** A client trusts a name that it has found until the parent's attributes expire, for up to a minute. The store looked again only if a name was absent.

**Fix.** Before it reads a declaration or a pointer, the folder store opens each folder above that, which makes the client check them with the server. Every answer about which run has a name rests on such a read.

**Test.** `tests/store/test_remembered_names.py`, on that mock. No real NFS server was used.

**Cost.** On NFS, three or four round trips for each such read. That was not measured.
