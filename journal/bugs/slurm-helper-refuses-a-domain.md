# A helper under Slurm refuses `--domain`

**Found by** the tester of installing and deploying.

**How it shows.** The job ends at once with "At Most 1 required but received 2", so its helper cannot be put in a rack.

**Cause.** `examples/slurm/helper.sh` always gave a `--domain` of its own.

**Fix.** The script gives none.

**Test.** `test_a_helper_under_slurm_takes_a_domain` in `tests/examples/test_slurm_domain.py`, which failed without the fix.
