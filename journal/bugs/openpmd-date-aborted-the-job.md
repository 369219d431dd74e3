# openPMD's date aborted a job

**Found by** a tester of the connectors.

**How it showed.** About one openPMD series in 120 ended its MPI job with SIGABRT.

**Cause.** Each rank takes `/date` from its own clock. The ranks disputed it, and `Close` threw inside a destructor.

**Fix.** In a series of openPMD, only rank 0 sends that attribute. Doing so for all attributes would drop those that only another rank defines.

**Test.** `test_the_ranks_of_openpmd_may_differ_in_their_date`.
