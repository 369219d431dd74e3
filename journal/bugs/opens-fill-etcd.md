# One user's opens fill etcd

**Open.** Found by the tester of the operator's tools. A token with a quota of 1 MB opens runs whose declarations take 380 KB each, and sends nothing. etcd raises its alarm for space, and no helper can then join or drain.

**Cause.** etcd gets each open run's declaration, but for long attributes, and nothing bounds a user's open runs. No fix has been tried.
