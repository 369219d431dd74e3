# Writing whole steps

## The problem

A declared block costs 146 µs of CPU, and must be named at `open`. Codes with refined meshes, particles or hundreds of fields need to put anything into a step, at a cost that follows its bytes.
[The ledger's side](whole-steps-in-the-ledger.md) gives a writer one vote a step. This is the library's side.

## Decisions

| Question | Choice | Why, and what else was weighed |
|---|---|---|
| A second sending path? | No. A part is an entry of the run's backlog | The buffer, retries, flush, the watch and the exit checks then serve both kinds. `SeatSteps` adds only indexes and attempts |
| Where to cut | Before the piece that would take a part past 9 MiB. Large arrays are first cut into near-equal boxes of at most 8 | The cut must depend on the calls alone, or a resend would conflict. The extra MiB keeps a block of 8 MiB and its scalars in one part. The manual's Python, C++ and Fortran programs send one run's steps in turn, which tests that their digests agree |
| Memory of a part | A slab for each large piece, and shared slabs of 256 KiB for small ones | One slab of 8 MiB would cost that much for a step of one scalar. Large pieces are copied without the lock, so threads copy side by side |
| The part being filled | Counts only when its own writer asks for room | If all counted, several writers on a connection could fill the buffer with parts that cannot leave |
| Compressed parts | Take their raw part's place in the buffer, and idle slabs are freed to match | Otherwise idle slabs and waiting records could each reach `buffer_bytes`. A call of 4 GiB grew a rank by 272 MiB with a buffer of 256 |
| `end` after BUSY | The ending stays out of the backlog | BUSY promises that nothing is saved behind the caller's back. Earlier parts go on, since they count only with their ending |
| Abandoning a step in doubt | It is submitted | Its index can be neither reused nor skipped |
| A step that is dropped unended | Stays open, and fails the next `step`, `finish` or `close` | Ending it could publish half a step, and abandoning it would be silent |
| A submitted step fails for good | Those behind it fail too | A seat's steps have no gaps |
| The C handle | Two words by value | Fortran and C have nothing to free, and a stale handle cannot reach a later step |
| No bound given | Lossless | Scalars and the columns that a dict of bounds leaves out need it, and it loses nothing |
| Fortran's columns | Copied by `rows%add` | gfortran passes `particles%x` as a temporary, which is gone before `append` |

## Cost of a small array

250 writers with 500 fields of 4 KiB, on 3 cores of a busy machine. Figures are µs of CPU an array, from three alternating runs each.
The same bytes as 8 MiB blocks cost 4 to 8 µs in all processes, which is the floor.

| | In the rank | In all processes |
|---|---|---|
| First version | 8.3 to 10.6 | 17.2 to 21.1 |
| Gathering the serializer's small writes, comparing a field's form with the one before, no vector in the check of its grid | 9.4 to 9.8 | 20.4 to 21.2 |
| Setting the floating-point mode only where it differs | 7.6 to 7.8 | 14.8 to 16.6 |
| Forcing the serializer's writes inline | 7.4 to 9.3 | 13.9 to 19.4 |

Only the floating-point guard's gain stands clear of the noise. It stored and loaded the x87 environment, for 239 ns, in every C call, chunk and check of statistics. It now takes 26.
The first guess was that checking a field's description in each step would dominate. It is under 0.5 µs, so descriptions are not kept from step to step.
In Python, making the C struct does dominate, so that is kept, keyed by the pickled arguments: 27 µs for a first put, and 8 to 11 for later ones.

What is left is spread thinly. The largest item is parsing each array's histogram from MessagePack in the helpers.

## Mistakes on the way

The library was first checked only with declared runs, since nothing could publish a whole step yet. Two faults got through. A part gave back one page of its room, so `close` waited for ever.
And a seat never heard the answers to submitted steps, so after a conflict it went on at the wrong index. Each has a test now.

## A connection that another has overtaken

A connection counts its writer's steps from `open` on. If another one ends steps of that writer meanwhile, its next new step has a place that is taken. The writer then [moves the step](bugs/overtaken-connection-got-a-conflict.md) if it can. Otherwise it fails once with a conflict. Nothing is lost or mixed.

| Remedy | Why it was not built |
|---|---|
| Ask the ledger at each `step` | Every step of every writer would wait for the pool before it takes an array, also in an outage, for the sake of two live programs on one seat |
| Move a step of several parts | Its place is in each part's record, and saved parts are freed at once. The writer would have to keep the whole step |

Asking only for steps of several parts was weighed too. A search reads the very register that the writer is about to commit, in several rounds of a quorum, and every large step of a burst would pay that.

The two connections are nearly always a rank's and its worker's. So connections posted each saved step in 24 KB of memory that forked processes share, and a step caught up with that before its first part left. It took no message and no wait.
`test_an_overtaken_connection_may_end_a_step_of_several_parts` and `test_a_connection_may_end_steps_of_several_parts_in_turns_with_a_fork` show it. A spawned worker or another program shares no memory, and still got the conflict.

### Binding the index late

By then wrong guesses were repaired in four ways, and two kinds of false conflict were left. Now `step` only counts, and takes arrays at once. The index is fixed as the first part leaves:

| The step | Its index |
|---|---|
| Follows one that the pool has placed, and that is not yet saved | The next |
| Has one part | The counted one. After a conflict it and those behind it are held, and the pool is asked |
| Has several parts | The pool is asked, while the first part is compressed |

One function recounts the row of unsaved steps from each answer. The shared memory, the catching up and the session's own search after a conflict are gone.

| Tried in thought | Why not |
|---|---|
| Count on from a guess that has just been saved | It may have been a resend of a step that another program has gone past |
| The whole search of FIND_STEP | It reads the last step's number from its manifest, so large steps would wait for the store. The writer says where it presumes the seat to be, and one empty register confirms that (`test_a_step_of_several_parts_needs_no_store_for_its_index`) |
| Ask while later guesses are under way | Their late refusals would hit the steps that had moved to their indexes |

**Cost.** One read of a quorum for each step of several parts, whose parts now wait for the ledger. Two programs that write one seat at the same time still conflict.
`test_a_connection_that_another_program_has_overtaken_may_send_a_step_twice` and the seeded `test_connections_that_take_turns_with_resends_and_large_steps_get_no_conflict` show it.
