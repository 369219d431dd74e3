# A helper did not join again after etcd was restored

**Found by** the tester of the fixes of restored runs, at 4b95f55d. Earlier code was not shown to have it, or to lack it.

**How it shows.** etcd is restored under a running pool, and stalls for 0.1 to 0.4 s as the helpers restart. A helper then logs "not yet in the pool",
though etcd has its lease and its entry. It lasted for the 20 s or 60 s that were watched. It was seen twice, in about one of 280 restores.

**Cause.** Not known. In the one dump the key `history` was written between the helper's lease and its entry. A guess is that its watch delivers nothing after that.

**Not fixed,** and no fix was tried. It is too rare for a test that fails every time.
