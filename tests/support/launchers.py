"""Commands that start the ranks of an MPI job. Add -n RANKS and the program."""

# Everything stays on this machine, and waiting ranks leave the cores to the pool.
OPEN_MPI = ["mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none",
            "--mca", "plm", "isolated", "--mca", "pml", "ob1", "--mca", "btl", "self,tcp",
            "--mca", "btl_tcp_if_include", "lo", "--mca", "oob_tcp_if_include", "lo",
            "--mca", "mpi_yield_when_idle", "1", "--mca", "sharedfp", "^sm,lockedfile"]
MPICH = ["mpiexec.hydra", "-launcher", "fork", "-localhost", "127.0.0.1"]
# With a proxy for each of two names of this machine, as a job on two machines has.
MPICH_ON_TWO_HOSTS = [*MPICH, "-hosts", "localhost,127.0.0.1"]
