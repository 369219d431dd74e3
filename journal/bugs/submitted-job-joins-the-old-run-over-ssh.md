# Submitted job joins the old run over ssh

**Found by** a tester of C, Fortran and launches.

**How it shows.** If a job is submitted under `tidepool run`, its Open MPI ranks behind ssh write into the submitter's run. A step mixes both jobs, and the new job's own is never published. The new job exits with 0.

**Cause.** `given_run` ignores an inherited name only if the process has another batch job's id. Open MPI passes the name through ssh, but not that id.

**Fix.** `tidepool run` has Open MPI forward `ENVIRONMENT`, which a submission sets to `BATCH`, and `LSB_JOBID`. Version 4 takes such a list in `mca_base_env_list_internal`, and version 5 in `pmdl_ompi_include_envars`.
Both were tried beside `-x`, the second with 5.0.11. Agreeing through the pool was not chosen: a rank behind ssh that asks first would have to wait for a peer, which may never open the run.

Version 4 warns of a listed variable that is not set, and LSF is not known to set `ENVIRONMENT`. So outside an LSF job, an empty `LSB_QUEUE` is set and forwarded. PBS, LSF and Grid Engine themselves were not run.

**Test.** `test_a_job_that_the_command_has_submitted_gets_a_run_of_its_own`.

**Cost.** Open MPI 4 prints a warning if the job's script has unset one of the forwarded variables.

## A bug that this caused

A tester found that Open MPI 4 then aborts if the user gives `mca_base_env_list`, and drops the `-x` lines of a tune file.

| The user's list is in | Now |
|---|---|
| The environment, or a file of settings that `ompi_info` shows | Ours is added to it. Asking takes 0.25 s |
| The command, or a script among its words | Nothing is forwarded, so that job keeps the first bug |
| A file that the script reads, or a module | Open MPI still aborts. The forwarding stays, since the first bug lost data |

The tester of that fix found that any program's `--tune` ended the forwarding. It now counts only after a launcher, and not for a file that has no `-x` (`test_another_program_s_option_is_not_taken_for_a_tune_file`).

No other way was found to carry a variable from `mpirun`'s environment through ssh:

| Way | Why not |
|---|---|
| List only variables that a submission sets | Open MPI warns of each that is missing, in every launch |
| Our own `plm_rsh_agent` | It would replace a site's, and a script's would replace ours |
| Our own `mpirun` or `sbatch` in `PATH` | A module or a full path passes it by |
| A rank behind ssh learns from one on `mpirun`'s machine | It would wait for a peer |

**Tests.** `test_open_mpi_may_be_given_a_list_of_variables_by_a_script` and `test_a_submitted_job_has_its_own_run_beside_a_site_s_list`.

## How it ended

Nothing is forwarded any more. A submitted launch has another id, and so [computes another run](../computed-runs.md), whatever it has inherited. `test_open_mpi_may_be_given_a_list_of_variables_by_a_script_s_file` passes.
Under `--share` or `--name` the ranks beside `mpirun` see the submission and are refused, which ends the launch. Its ranks behind ssh cannot see it, and can send to the shared run until then, as that option lets any process of the command.
