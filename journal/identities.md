# A folder knows its pool and its store

**Problem.** To any store but its own, a helper's runs seem to have been removed, so it puts their blocks aside there and drops them. [One start with an old pool file](bugs/folder-served-another-store.md) was enough.

| Option | Verdict |
|---|---|
| Record the store's id | Needed, but a copy has the same id |
| Record its location | Refuses a store that was moved, a local pool's moved folder, and a new gateway |
| Leave a file in the store for each folder | A later copy has that too, and lost folders leave litter |
| Record both, and when the location changes, write a new file there and look for it at the old one | Built first. It missed a copy whose original was out of reach, and [counts](counts-in-the-store.md) have replaced it |

The first three were weighed and not built. The store is recorded only once the helper has proved it to its fellows, or a newcomer that met an empty bucket would be tied to that.

A marker that is empty is not rewritten. Its owner decides whose the store's files are, and only an exclusive create lets hundreds of helpers agree. So the id goes in a second file.

A pool is known again by its key and prefix, or by its etcd's endpoints and prefix, since operators may change either the key or the etcd.
