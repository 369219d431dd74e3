# Launches from hosts of one name mix

**Found by** a tester of C, Fortran and launches.

**How it shows.** Two MPICH launches that start together, from heads with one host name and port range, mix a step and leave their other blocks unpublished. Both exit with 0.

**Cause.** A launch's mark is the host name and port of `--control-port`, and a machine joins the newest living launch with its mark.

**Not fixed.** `test_mpich_launches_whose_heads_have_one_name_share_no_step` is expected to fail.
