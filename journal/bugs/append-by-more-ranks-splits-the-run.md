# Append by more ranks splits the run

**Found by** a tester of the connectors.

**How it shows.** If one rank creates an ADIOS2 file and all ranks then append to it, they open different runs and the job dies. The first rank's later steps are saved, but cannot be published.

**Cause.** Each process names the run by its own count of opens.

**Not fixed.** `test_all_ranks_may_append_to_a_file_that_one_rank_began` is expected to fail.
