# A helper did not join again after etcd was restored

**Found by** the tester of the fixes of restored runs, at 4b95f55d. Earlier code was not shown to have it, or to lack it.

**How it shows.** etcd is restored under a running pool, and stalls for 0.1 to 0.4 s as the helpers restart. A helper then logs "not yet in the pool",
though etcd has its lease and its entry. It lasted for the 20 s or 60 s that were watched. It was seen twice, in about one of 280 restores.

**Cause.** Not known. In the one dump the key `history` was written between the helper's lease and its entry. A guess is that its watch delivers nothing after that.

Another guess is that it got its first copy from a seed that had yet to notice the restore. That copy has a higher revision than etcd, so every true change looks old.

**Fix,** whatever the cause. A helper that has not joined restarts if etcd has answered three of its requests to join, and its copy has shown nothing of them. That takes about 9 s.

**Test.** `test_a_helper_whose_copy_of_etcd_never_shows_that_it_has_joined_restarts` silences its watch. The fault itself is too rare to repeat.
