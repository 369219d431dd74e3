# Five more ADIOS2 programs threw

**Found by** a tester of the connectors. BP5 takes all five.

| The program | Cause | Fix |
|---|---|---|
| Changes its folder after `Open` | A relative `Pool` was read late | It is resolved at `Open`, and remembered for when it no longer resolves |
| Appends to `./log.bp` after writing `log.bp` | Paths were compared as texts | Their absolute, normal forms are compared too |
| Appends from forked children | Each inherited the count of runs | A child starts afresh |
| Pads a string with NULs | A text cannot hold one | The string ends there, as in BP5 |
| Has a colour code in an attribute | An attribute cannot hold one | It is stored escaped, with a note |

**Tests.** `test_a_program_may_change_its_folder_respell_its_file_and_fork` and the next.

**Cost.** A new type in the notes.
