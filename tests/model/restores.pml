/* One run's chain, its folder, and a user who backs that up, swaps the two, and runs `tidepool restore`. Drivers
 * and members may be paused for any time between two steps. Follows chain.cpp and folder_copies.cpp.
 * epochs.pml has how members decide: here an open epoch saves one block, and is parked. */
#include "promises.pml"

#define CHAIN_STAYS 1
#define FOLDER_HAS_THE_PARKING 2
#define FOLDER_HAS_THE_OPENING 3
#define OPENING_IS_COPIED_FIRST 4
#define LATE_COPY_LOOKS_FIRST 5
#define OFFERS_END_BEFORE_THEY_GO 6
#define RESTORE_CLOSES_THE_CHAIN 7

#ifndef SWAPS
#define SWAPS 2
#endif
#ifndef JOBS
#define JOBS 3
#endif

#define OPEN 1
#define PARKED 2
#define CLOSED 3

bit stays_closed = 1;

/* The chain, which starts parked in epoch 2. */
byte head = 2, kind = PARKED, opened = 1, snapshot = 2;
bit was_away;
byte last_opened = 1;

byte saved, aside; /* Blocks, by job. */
byte jobs, swaps, offer[2], dropped;
bit is_restored;

/* Folder 0 is in place, and folder 1 is elsewhere. */
byte opening[2] = 1; /* The highest that it has a link of. */
byte parking[2] = 2; /* The highest snapshot that it has a copy of. */
byte blocks[2];
bit has_backup;

#define has_opening(number) (opening[0] >= number || drops(FOLDER_HAS_THE_OPENING))
#define has_all (has_opening(opened) && (parking[0] >= snapshot || was_away || drops(FOLDER_HAS_THE_PARKING)))
#define raise(value, to) value = (value > to -> value : to)
#define swap(pair) scratch = pair[0]; pair[0] = pair[1]; pair[1] = scratch

proctype driver(byte me) {
  byte from, job;
  do
  :: atomic {
       kind == PARKED && has_all && jobs < JOBS ->
       promise(P1_saved, (saved & ~(blocks[0] | aside)) == 0);
       from = head; offer[me] = from + 1; job = jobs; jobs++;
       if
       :: keeps(OPENING_IS_COPIED_FIRST) -> raise(opening[0], from + 1)
       :: else
       fi
     };
     atomic { /* The exclusive create. */
       offer[me] = 0;
       if
       :: head == from ->
          promise(P5_elastic, !has(dropped, me));
          promise(stays_closed, !is_restored);
          promise(P2_right, from + 1 > last_opened);
          head = from + 1; kind = OPEN; opened = head; last_opened = head;
          promise(not_stuck, has_opening(head) || swaps > 0)
       :: else -> goto done
       fi
     };
     atomic { /* The block goes into the folder, or aside. */
       saved = saved | only(job);
       if
       :: has_opening(from + 1) -> blocks[0] = blocks[0] | only(job)
       :: else -> aside = aside | only(job)
       fi
     };
     atomic { /* The snapshot's copy comes before the parking is decided. */
       was_away = !has_opening(from + 1);
       if
       :: !was_away -> raise(parking[0], from + 2)
       :: else
       fi;
       head = from + 2; kind = PARKED; snapshot = head
     };
     atomic { /* A member copies that link. */
       if
       :: has_opening(from + 1) && parking[0] >= from + 2 || drops(LATE_COPY_LOOKS_FIRST) ->
          raise(opening[0], from + 1); raise(parking[0], from + 2)
       :: else
       fi
     };
done:
     atomic { from = 0; job = 0; dropped = without(dropped, me) }
  od
}

proctype user() {
  byte scratch;
  do
  :: atomic { !has_backup -> has_backup = 1; opening[1] = opening[0]; parking[1] = parking[0]; blocks[1] = blocks[0] }
  /* A copy from the opening that is at work cannot be told from the folder, nor one that has an offer's link. */
  :: atomic {
       has_backup && swaps < SWAPS &&
       (opening[0] != opening[1] || kind == PARKED && opening[0] <= opened && !was_away) ->
       swaps++; swap(opening); swap(parking); swap(blocks); scratch = 0;
       if
       :: drops(CHAIN_STAYS) && kind == PARKED && opening[0] < parking[0] ->
          head = parking[0]; snapshot = head; opened = opening[0]; saved = blocks[0]; aside = 0
       :: else
       fi
     }
  :: atomic { /* A helper finds the folder outdated, and drops the offers that it holds. */
       kind == PARKED && !has_all && (offer[0] == head + 1 || offer[1] == head + 1) && dropped == 0 ->
       dropped = (offer[0] == head + 1) | (offer[1] == head + 1) << 1;
       head = head + keeps(OFFERS_END_BEFORE_THEY_GO)
     }
  :: atomic {
       kind == PARKED && !is_restored -> is_restored = 1;
       if
       :: keeps(RESTORE_CLOSES_THE_CHAIN) -> head++; kind = CLOSED
       :: else
       fi
     }
  od
}

init { atomic { run driver(0); run driver(1); run user() } }
