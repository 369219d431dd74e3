# Restart in one script mixes a step

**Found by** a tester of open leads.

**How it shows.** A script that restarts its solver under one `tidepool run` publishes a step with blocks of both attempts. A `tidepool run` for each attempt avoids it.

**Cause.** All processes of the command get one run.

**Not fixed.** `test_a_script_that_restarts_its_solver_mixes_no_step` is expected to fail.
