# Submitted job joins the old run over ssh

**Found by** a tester of C, Fortran and launches.

**How it shows.** If a job is submitted under `tidepool run`, its Open MPI ranks behind ssh write into the submitter's run. A step mixes both jobs, and the new job's own is never published. The new job exits with 0.

**Cause.** `given_run` ignores an inherited name only if the process has another batch job's id. Open MPI passes the name through ssh, but not that id.

**Fix.** `tidepool run` has Open MPI forward `ENVIRONMENT`, which a submission sets to `BATCH`, and `LSB_JOBID`. Version 4 takes such a list in `mca_base_env_list_internal`, and version 5 in `pmdl_ompi_include_envars`.
Both were tried beside `-x`, the second with 5.0.11. Agreeing through the pool was not chosen: a rank behind ssh that asks first would have to wait for a peer, which may never open the run.

Version 4 warns of a listed variable that is not set, and LSF is not known to set `ENVIRONMENT`. So outside an LSF job, an empty `LSB_QUEUE` is set and forwarded. PBS, LSF and Grid Engine themselves were not run.

**Test.** `test_but_not_in_a_job_that_the_command_has_submitted`.

**Cost.** Open MPI 4 prints a warning if the job's script has unset one of the forwarded variables.

**A bug that this caused.** A tester found that Open MPI 4 then aborts if the user gives `mca_base_env_list`, and drops the `-x` lines of a tune file. So nothing is forwarded if the command, its environment or `ompi_info` shows either, and such a job keeps the old bugs.
Asking `ompi_info` adds 0.25 s to the start. One in a script cannot be seen, and that is open. The forwarding stays, since the old bug lost data.
