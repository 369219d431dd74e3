# One machine was two failure domains

**Found** by a tester of installing and deploying. Losing a machine with a lasting helper and a Slurm job's helper lost up to 60 of 300 blocks.

**Cause.** The Slurm example gave Slurm's name of the node as the domain, where any other helper takes the host's name.

**Fix.** The example gives no domain, so there is one default.

**Test.** `tests/examples/test_slurm_cluster.py` checks the helper's command line.

**Cost.** None.
