# `forget` lost the votes that drained members had left aside

**Found by** the tester of the core. A pool was killed and etcd lost while an open run's folder was away. Two of its three members drained, with status 0. After the folder's return the run waited for them,
and `forget` lost the two saved blocks whose votes the third member lacked. Release 0.3.0 does the same.

**Cause.** Such a drainer leaves its votes in `.removed/`. Only the last of all members to do so read them.

**Fix.** A handover that has lost a quorum reads them too, in place of those members' answers. They are of a sealed copy, so they are what the member would have said.

**Test.** `test_forgetting_members_that_drained_without_any_declaration_costs_no_block`.

**Cost.** A read for each member, in a handover that needs the store anyway.

**The wait for `forget`** remained, since a ledger moves only with its run's declaration. [The chain now has that](../chain-apart-from-the-folder.md), so such members hand the ledger over like any others: `test_a_ledger_goes_on_without_members_that_drained_while_its_folder_was_away`.
Votes still go aside if the chain lacks it too, as for a run that an earlier release left open and whose folder has been away since.
