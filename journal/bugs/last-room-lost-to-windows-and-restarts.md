# Windows and restarts took the room that is kept for other users

Windows were written without regard to the last room. One user's left 86 kB of a 48 MiB store, and another's steps were never published. They now leave three quarters of what their owner's steps must.
The full amount would stop a window once the steps have stopped, although only that window lets them be deleted.
What a user must leave follows from what they have, so windows also count as they are written, and are measured with their simulation. See `tests/usage/test_last_room.py`.

After a restart with one user's backlog, every user was told that the staging space was full. I first blamed repair, but the folders had 17 MB of 32.
A recovered segment counted as a whole one, however short its file, which nearly doubles the figure for records of just over half a segment. It now counts as its length, as it did before the restart.
