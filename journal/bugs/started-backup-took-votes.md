# Starting a copy of a running pool took votes from the original

**Found** by an independent test of the operator's tools. `up` on a `cp -a` of a running local pool made the original lose acknowledged blocks.

**Cause.** The copy's etcd listed the original's helpers. Its helpers sealed their ledgers, swapped in their own etcd, and told the old members of the result, who sent the original's proposers there.

**Fix.** A member takes a probe, seal, install or notice of a successor only from a driver that its own copy of etcd lists.

**Test.** `MembersTest.TakesNoPartInAHandoverOfAnotherEtcd`.

**Cost.** A member that is cut off from etcd refuses drivers that have joined since.
