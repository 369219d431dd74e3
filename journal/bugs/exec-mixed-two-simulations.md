# Ranks that `exec` a second simulation mixed a step

**Found by** the developers, as a limit of [seats](../seats-and-facts.md).

**How it showed.** Rank 0 sent its block of the first simulation. Rank 1 had not opened that, and sent its block of the second after `exec`. The step was published with both.

**Cause.** A seat was contested only by another program of the same rank, and rank 1's was free.

**Fix.** In a rank, the library leaves an empty file open as it loads, named for the process and the program. The next program of that process counts such files, and gives the count with its seat.
Once the first programs of two seats differ in it, nobody else gets a seat. At first a seat's refused second program counted too, which a tester found to shut out slower ranks. A variable would not do: `execve` may drop it, and `setenv` is unsafe beside threads. Refusing every program that has a forerunner would break those that `exec` themselves.

A program is known by the kernel's random bytes for it. Its stack, which was tried first, need not move if addresses are not randomised.
A first program that never loads the library in that rank cannot be told from a wrapper.

**Tests.** `test_ranks_that_exec_a_second_simulation_keep_it_from_the_first` and `test_ranks_that_all_exec_their_simulation_share_its_run`.

**Cost.** One descriptor in each rank, which its children inherit. A stored seat has one more field at its end. A launch in which only some ranks `exec` from a program with the library needs `tidepool run` or a name.
