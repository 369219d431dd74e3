# A close that waited for the store was forgotten

**Found** by the tester of the ledger. Runs that `status` had shown as closed were open again after the outage.

**Cause.** The request is a flag in the run's hint, and an idle run's hint was deleted regardless.

**Fix.** A run does not leave the pool while that flag waits.

**Test.** Only the tester's script, which has to wait 72 s for the command to give up.

**Cost.** None.
