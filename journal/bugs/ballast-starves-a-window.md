# Ballast keeps a window out

**Found by** the tester of the core.

**How it shows.** In a store that is mostly ballast, another user's window finds no space while any run is in use.

**Cause.** Only packs and control files took the ballast's room.

**Tried first.** Letting any window's file drop the ballast was undone: a window which did not fit [shut out another run's next step](window-took-the-next-steps-room.md).

**Fix.** Ballast is owed only to runs that have stored something ahead of their next step. A window's file that finds no space looks at the unfinished runs of all pools, and drops the ballast if none has. The store is then as if it had never had any.

**Test.** `test_a_window_takes_the_room_of_the_ballast_unless_a_run_relies_on_it`.

**Cost.** While there is ballast, such a write makes some ten requests for each unfinished run.
