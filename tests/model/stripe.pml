/* One stripe, from its pieces to the manifest: parity, notices, rebuilding, drains, restarts and lost disks. Follows
 * src/hold. No write to the store has to happen before anything else, which covers a store that is down. */
#include "promises.pml"

#define PARITY_BEFORE_SAVING 1
#define DISKS_DIFFER 2
#define KEPT_FOR_EVERY_RECORD 3
#define ONLY_THE_SAME_BYTES 4
#define SYNCED_BEFORE_SAFE 5
#define DRAIN_WAITS_FOR_STRIPE 6
#define PASSED_ON_TO_TWO 7
#define RESTART_KEEPS_STRIPE 8
#define STORED_BEFORE_GIVING_UP 9
#define GIVES_UP 10
#define ASSEMBLER_REBUILDS 11

#ifndef RECORDS /* 2 or 3. */
#define RECORDS 2
#endif
#ifndef DRAINS
#define DRAINS 0
#endif
#ifndef LOSSES /* Of a helper with its disk. Past one, only drains are promised. */
#define LOSSES 1
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif

#define P 3 /* The parity's holder. */
#define ALL (only(RECORDS) - 1)

/* Sets of records, in the bytes that the parity is made of. */
byte held[4];
byte saved, stored;
byte stored_otherwise; /* The same block, encoded in another way by a retry. */
byte notices;          /* Stored and PassedOn, which may arrive at any time or never. */
byte safe, rebuilt;    /* In P's memory. */

bit offered, parity_on_disk, parity_in_store, published;
byte draining, gone;

#define at_hand (held[0] | held[1] | held[2] | held[P] | stored)
#define rebuildable(from) (size(ALL & ~(from)) == 1 -> ALL : 0)
#define recoverable (at_hand | stored_otherwise | (parity_on_disk || parity_in_store -> rebuildable(at_hand) : 0))
#define holding ((held[0] != 0) | (held[1] != 0) << 1 | (held[2] != 0) << 2 | (held[P] != 0) << 3)
#define emptied (draining & ~gone & ~holding)
#define takers (15 & ~(gone | draining))

byte among;
#define choose(chosen, set) among = set; pick(chosen, among); among = 0

/* place_stripe. The sender may die at any point. */
#define holder_of(r) (r * keeps(DISKS_DIFFER))
active proctype sender() {
  byte r;
  do
  :: atomic { r < RECORDS && has(takers, holder_of(r)) -> held[holder_of(r)] = held[holder_of(r)] | only(r); r++ }
  :: atomic { r == RECORDS && !offered && has(takers, P) -> offered = 1; parity_on_disk = 1 }
  :: atomic { r == RECORDS && (offered || drops(PARITY_BEFORE_SAVING)) && saved != ALL -> saved = ALL }
  :: atomic { /* Another sender's retry. A holder that hears of it must keep its own bytes. */
       stored_otherwise == 0 && r > 0 -> stored_otherwise = 1;
       if :: drops(ONLY_THE_SAME_BYTES) -> held[0] = without(held[0], 0) :: else fi
     }
  od
}

/* WriteBack and keep_safe, of any helper. */
active proctype holders() {
  byte h, r, one, other;
  do
  :: atomic {
       holding != 0 -> choose(h, holding); choose(r, held[h]);
       if
       :: stored = stored | only(r); held[h] = without(held[h], r); notices = notices | only(r)
       :: !has(draining, h) && without(takers, h) != 0 -> /* A mirror, while the store is down. */
          choose(one, without(takers, h)); held[one] = held[one] | only(r)
       :: has(draining, h) && size(takers) >= 2 ->
          choose(one, takers); choose(other, takers & ~(keeps(PASSED_ON_TO_TWO) << one));
          held[one] = held[one] | only(r); held[other] = held[other] | only(r);
          held[h] = without(held[h], r); notices = notices | only(r)
       fi;
       h = 0; r = 0; one = 0; other = 0
     }
  :: atomic { /* Depot::drain_obstacle */
       without(emptied, P) != 0 -> choose(h, without(emptied, P)); gone = gone | only(h); h = 0
     }
  :: atomic {
       has(emptied, P) && (!parity_on_disk || drops(DRAIN_WAITS_FOR_STRIPE)) ->
       gone = gone | only(P); parity_on_disk = 0; rebuilt = 0
     }
  od
}

/* Stripes and Rebuilder. Any alarm may be false, and any holder may be silent. */
active proctype parity_holder() {
  byte r;
  do
  :: atomic {
       parity_on_disk && ((notices | stored) & ~safe) != 0 ->
       choose(r, ~safe & (notices | stored)); safe = safe | only(r); r = 0
     }
  :: atomic { /* Sources::obtain */
       parity_on_disk && ((at_hand | rebuildable(at_hand)) & ~safe & ~rebuilt) != 0 ->
       choose(r, ~safe & ~rebuilt & (at_hand | rebuildable(at_hand))); rebuilt = rebuilt | only(r);
       if :: drops(SYNCED_BEFORE_SAFE) -> safe = safe | only(r) :: else fi;
       r = 0
     }
  :: atomic { rebuilt != 0 -> held[P] = held[P] | rebuilt; safe = safe | rebuilt; rebuilt = 0 }
  :: atomic {
       parity_on_disk && (safe == ALL || published || drops(KEPT_FOR_EVERY_RECORD) && safe != 0) ->
       parity_on_disk = 0; safe = 0
     }
  :: atomic { /* Rebuilder::leave_in_store */
       parity_on_disk && keeps(GIVES_UP) && safe != ALL ->
       parity_in_store = keeps(STORED_BEFORE_GIVING_UP); parity_on_disk = 0; safe = 0
     }
  od
}

/* Collector::scan */
active proctype assembler() {
  do
  :: atomic { saved == ALL && keeps(ASSEMBLER_REBUILDS) && parity_in_store && rebuildable(stored) -> stored = ALL }
  :: atomic { saved == ALL && (stored | stored_otherwise) == ALL -> published = 1; break }
  od
}

active proctype world() {
  byte h, losses, restarts;
  do
  :: atomic { size(draining) < DRAINS -> choose(h, 15 & ~draining); draining = draining | only(h); h = 0 }
  :: atomic {
       losses < LOSSES -> losses++; choose(h, 15); gone = gone | only(h); held[h] = 0;
       if :: h == P -> parity_on_disk = 0; safe = 0; rebuilt = 0 :: else fi;
       h = 0
     }
  :: atomic { /* Holdings::recover. Only P has anything in memory alone. */
       restarts < RESTARTS -> restarts++; safe = 0; rebuilt = 0; notices = 0;
       parity_on_disk = parity_on_disk && keeps(RESTART_KEEPS_STRIPE)
     }
  od
}

active proctype watcher() {
  if
  :: atomic { LOSSES <= 1 && !published && (saved & ~recoverable) != 0 -> promise(P1_saved, false) }
  :: atomic {
       timeout ->
       promise(not_stuck, LOSSES > 1 || saved != ALL || published);
       promise(P5_elastic, (draining & ~gone) == 0);
       promise(no_garbage, !parity_on_disk)
     }
  fi
}
