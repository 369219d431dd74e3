# `srun` from an interactive shell gave each rank its own run

**Found by** an independent test of the software around the pool.

**Symptom.** After `salloc` or `srun --pty bash`, the tasks of `srun -n2` each wrote to a run of their own, also in a job submitted from that shell. Nothing was assembled.

**Cause.** A process with `SLURM_PTY_PORT` was taken for a command in a shell. Every later step and job inherits that variable.

**Fix.** The variable counts only in a process that has a controlling terminal, which Slurm gives to no ordinary task. With a terminal, the task itself is a rank, and a process in a process
group of its own is a shell's command. Anything else, such as a script under `srun --pty -n2` or `$(solver)` at the shell, could be either, so `open` asks for a name.

**Tests.** `tests/writer/test_slurm_runs.py::test_an_interactive_shell` (two of its three cases fail on 598ee29), and `Launcher.ATerminalTellsAShellOfSrunFromALaunch`. That replaces
a case of an older unit test, which asserted the fault.

**Cost.** The refusal above. Dropping the check altogether was wrong: `srun -n4 --pty bash` gives every command of the shell the variables of rank 0 of 4.
