/* One stripe, from its pieces to the manifest: parity, notices, rebuilding, drains, restarts and lost disks. Follows
 * src/helper/hold. No write to the store has to happen before anything else, which covers a store that is down. */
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
#ifndef LOSSES /* Of a helper with its disk. Past FAILURES, only drains are promised. */
#define LOSSES FAILURES
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef MIRRORS /* 0: only a drainer copies records. */
#define MIRRORS 1
#endif

#define P 3              /* The holders of the parities. */
#define Q (2 + FAILURES) /* The same one, if there is one parity. */
#define PARITY_HOLDERS (only(P) | only(Q))
#define EVERYONE (only(Q + 1) - 1)
#define ALL (only(RECORDS) - 1)

/* Sets of records, in the bytes that the parity is made of. */
byte held[Q + 1];
byte saved, stored;
byte stored_otherwise; /* The same block, encoded in another way by a retry. */
byte notices;          /* Stored and PassedOn, which may arrive at any time or never. */
byte safe_at[FAILURES], rebuilt_at[FAILURES]; /* In the memory of a parity's holder `h`. */
#define safe safe_at[h - P]
#define rebuilt rebuilt_at[h - P]

byte offered, on_disk, in_store; /* Parities, by their holders. */
bit published;
byte draining, gone;

#define at_hand (held[0] | held[1] | held[2] | held[P] | held[Q] | stored)
#define rebuildable(from, parities) (size(ALL & ~(from)) <= size(parities) -> ALL : 0)
#define recoverable (at_hand | stored_otherwise | rebuildable(at_hand, on_disk | in_store))
#define holding ((held[0] != 0) | (held[1] != 0) << 1 | (held[2] != 0) << 2 | (held[P] != 0) << P | (held[Q] != 0) << Q)
#define emptied (draining & ~gone & ~holding & ~(keeps(DRAIN_WAITS_FOR_STRIPE) * on_disk))
#define takers (EVERYONE & ~(gone | draining))

byte among;
#define choose(chosen, set) among = set; pick(chosen, among); among = 0

inline go() {
  gone = gone | only(h); held[h] = 0; on_disk = without(on_disk, h);
  if :: h >= P -> safe = 0; rebuilt = 0 :: else fi
}

/* place_stripe. The sender may die at any point. */
#define holder_of(r) (r * keeps(DISKS_DIFFER))
active proctype sender() {
  byte r, h;
  do
  :: atomic { r < RECORDS && has(takers, holder_of(r)) -> held[holder_of(r)] = held[holder_of(r)] | only(r); r++ }
  :: atomic {
       r == RECORDS && (PARITY_HOLDERS & takers & ~offered) != 0 ->
       choose(h, PARITY_HOLDERS & takers & ~offered); offered = offered | only(h); on_disk = on_disk | only(h); h = 0
     }
  :: atomic { r == RECORDS && size(offered) + drops(PARITY_BEFORE_SAVING) >= FAILURES && saved != ALL -> saved = ALL }
  :: atomic { /* Another sender's retry. A holder that hears of it must keep its own bytes. */
       stored_otherwise == 0 && r > 0 -> stored_otherwise = 1;
       if :: drops(ONLY_THE_SAME_BYTES) -> held[0] = without(held[0], 0) :: else fi
     }
  od
}

/* WriteBack and keep_safe, of any helper. */
active proctype holders() {
  byte h, r, one, heirs;
  do
  :: atomic {
       holding != 0 -> choose(h, holding); choose(r, held[h]);
       if
       :: stored = stored | only(r); held[h] = without(held[h], r); notices = notices | only(r)
       :: MIRRORS && !has(draining, h) && without(takers, h) != 0 -> /* A mirror, while the store is down. */
          choose(one, without(takers, h)); held[one] = held[one] | only(r)
       :: has(draining, h) && size(takers) >= COPIES ->
          pick_some(heirs, takers, (COPIES - drops(PASSED_ON_TO_TWO)), one);
          for (one : 0 .. Q) { held[one] = held[one] | has(heirs, one) << r }
          held[h] = without(held[h], r); notices = notices | only(r)
       fi;
       h = 0; r = 0; one = 0; heirs = 0
     }
  :: atomic { /* Depot::drain_obstacle */
       emptied != 0 -> choose(h, emptied); go(); h = 0
     }
  od
}

/* Stripes and Rebuilder. Any alarm may be false, and any holder may be silent. */
#define parity_on_disk has(on_disk, h)
#define obtainable (at_hand | rebuildable(at_hand, on_disk))
proctype parity_holder(byte h) {
  byte r;
  do
  :: atomic {
       parity_on_disk && ((notices | stored) & ~safe) != 0 ->
       choose(r, ~safe & (notices | stored)); safe = safe | only(r); r = 0
     }
  :: atomic { /* Sources::obtain */
       parity_on_disk && (obtainable & ~safe & ~rebuilt) != 0 ->
       choose(r, ~safe & ~rebuilt & obtainable); rebuilt = rebuilt | only(r);
       if :: drops(SYNCED_BEFORE_SAFE) -> safe = safe | only(r) :: else fi;
       r = 0
     }
  :: atomic { rebuilt != 0 -> held[h] = held[h] | rebuilt; safe = safe | rebuilt; rebuilt = 0 }
  :: atomic {
       parity_on_disk && (safe == ALL || published || drops(KEPT_FOR_EVERY_RECORD) && safe != 0) ->
       on_disk = without(on_disk, h); safe = 0
     }
  :: atomic { /* Rebuilder::leave_in_store */
       parity_on_disk && keeps(GIVES_UP) && safe != ALL ->
       in_store = in_store | keeps(STORED_BEFORE_GIVING_UP) << h; on_disk = without(on_disk, h); safe = 0
     }
  od
}

/* Collector::scan */
active proctype assembler() {
  do
  :: atomic { saved == ALL && keeps(ASSEMBLER_REBUILDS) && stored != ALL && rebuildable(stored, in_store) -> stored = ALL }
  :: atomic { saved == ALL && (stored | stored_otherwise) == ALL -> published = 1; break }
  od
}

active proctype world() {
  byte h, losses, restarts;
  do
  :: atomic { size(draining) < DRAINS -> choose(h, EVERYONE & ~draining); draining = draining | only(h); h = 0 }
  :: atomic {
       losses < LOSSES -> losses++; choose(h, EVERYONE); go(); h = 0
     }
  :: atomic { /* Holdings::recover. Only a parity's holder has anything in memory alone. */
       restarts < RESTARTS -> restarts++; choose(h, PARITY_HOLDERS); safe = 0; rebuilt = 0; notices = 0;
       on_disk = on_disk & ~(drops(RESTART_KEEPS_STRIPE) << h); h = 0
     }
  od
}

active proctype watcher() {
  if
  :: atomic { LOSSES <= FAILURES && !published && (saved & ~recoverable) != 0 -> promise(P1_saved, false) }
  :: atomic {
       timeout ->
       promise(not_stuck, LOSSES > FAILURES || saved != ALL || published);
       promise(P5_elastic, (draining & ~gone) == 0);
       promise(no_garbage, on_disk == 0)
     }
  fi
}

init {
  byte h;
  atomic { for (h : P .. Q) { run parity_holder(h) } }
}
