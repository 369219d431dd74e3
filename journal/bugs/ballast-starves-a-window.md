# Ballast keeps a window out

**Found by** the tester of the core.

**How it shows.** In a store that is mostly ballast, another user's window finds no space while any run is in use.

**Cause.** Only packs and control files took the ballast's room.

**Not fixed.** Letting a window's file drop the ballast was tried and undone. A tester showed that a window which does not fit then fills that room with files that are never published, and shuts out another run's next step.
A fix must know that no run of any pool awaits that room, or remove a failed window's files.

**Test.** `test_a_window_takes_the_room_of_the_ballast` is expected to fail.
