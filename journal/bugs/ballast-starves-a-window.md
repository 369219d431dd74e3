# Ballast keeps a window out

**Found by** the tester of the core.

**How it shows.** In a store that is mostly ballast, another user's window finds no space while any run is in use.

**Cause.** Only packs and control files took the ballast's room.

**Fix.** A window's file does too, as a next step's pack does.

**Test.** `test_a_window_takes_the_room_of_the_ballast`.
