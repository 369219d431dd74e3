# Submitted job joins the old run over ssh

**Found by** a tester of C, Fortran and launches.

**How it shows.** If a job is submitted under `tidepool run`, its Open MPI ranks behind ssh write into the submitter's run. A step mixes both jobs, and the new job's own is never published. The new job exits with 0.

**Cause.** `given_run` ignores an inherited name only if the process has another batch job's id. Open MPI passes the name through ssh, but not that id.

**Not fixed.** It has no test yet.
