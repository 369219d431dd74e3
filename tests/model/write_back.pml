/* One step's records, from staging to the manifest: copies, packs, Stored notices, drains, surplus copies, racing
 * assemblers, late pack writers, tidying and deletion. Follows src/helper/hold and src/helper/publish. The ledger is
 * taken as right, and packs.pml has the writes of one pack. */
#include "promises.pml"

#define TWO_COPIES 1
#define STORED_AFTER_PACK 2
#define DROP_ONLY_IF_PUBLISHED 3
#define DRAIN_WAITS_FOR_RECORDS 4
#define DRAINER_MAKES_TWO_COPIES 5
#define ONLY_DECIDED_DIGEST 6
#define ONLY_FULL_STEPS 7
#define EXCLUSIVE_CREATE 8
#define LOSER_READS_MANIFEST 9
#define TOMBSTONE 10
#define LATE_WRITER_TIDIES 11
#define BACKUP_PACKS_ITSELF 12
#define UNPLACED_IS_KEPT 13
#define DRAINER_IS_NO_KEEPER 14
#define COUNTED_SURPLUS_STAYS 15

#ifndef RECORDS /* Record 0 is block 0. Record 1 is other bytes for it, which were refused. Record 2 is block 1. */
#define RECORDS 2
#endif
#ifndef HELPERS
#define HELPERS (COPIES + 1)
#endif
#ifndef PACKS /* That can be written before publication. Up to 4. */
#define PACKS 3
#endif
#ifndef ASSEMBLERS
#define ASSEMBLERS 2
#endif
#ifndef DRAINS
#define DRAINS 0
#endif
#ifndef SURPLUSES /* Searches for keepers by a helper that stays. */
#define SURPLUSES 0
#endif
#ifndef MOVES /* Copies that helpers send each other. */
#define MOVES (DRAINS > 0 -> COPIES : SURPLUSES > 0)
#endif
#ifndef LOSSES /* Of a helper with its disk. */
#define LOSSES FAILURES
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif

#define EVERYONE (only(HELPERS) - 1)
#define DECLARED (RECORDS > 2 -> 5 : 1)
#define REFUSED 2
#define ABSENT 0
#define PRESENT 1
#define DELETED 2

/* Sets of records. */
byte packing[HELPERS], backing[HELPERS]; /* On each disk, by role. An unplaced record behaves as a backup. */
byte writing[HELPERS];                   /* In a pack on its way to the store. */
byte notices;                            /* Stored notices, which may arrive at any time. */
byte staged, saved;
byte pack[PACKS];                        /* 0: no such file. */

/* A helper's search for keepers: its record, as a set, and those that have said that they have it. */
byte leaving[HELPERS], keepers[HELPERS];
byte for_surplus, counted_on;            /* Sets of helpers. The second counts since the search began. */

byte packs_named, moves, surpluses;
bit late_packs;                          /* Stands for any packs past the bound, once the step is published. */
byte manifest, manifest_packs, publications;
byte draining, gone;

#define last(array) array[HELPERS - 1]
#define anywhere(array) (array[0] | array[1] | array[2] | array[HELPERS - 2] | last(array))
#define in_packs(set) \
  (has(set, 0) * pack[0] | has(set, 1) * pack[1] | has(set, PACKS - 2) * pack[PACKS - 2] | \
   has(set, PACKS - 1) * pack[PACKS - 1])
#define stray_packs in_packs(15 & ~manifest_packs)
#define recoverable (anywhere(packing) | anywhere(backing) | in_packs(15))
#define held(h) (packing[h] | backing[h])
#define takes_copies(h) (!has(gone | draining, h))

/* remove_all_but */
inline tidy(kept) {
  d_step {
    for (i : 0 .. PACKS - 1) { pack[i] = pack[i] * has(kept, i) }
    i = 0
  }
}

inline end_search(h) {
  leaving[h] = 0; keepers[h] = 0; for_surplus = without(for_surplus, h); counted_on = without(counted_on, h)
}

/* Depot::hold. A record is held once, however often it comes. */
#define hold(h, r) backing[h] = backing[h] | (only(r) & ~packing[h])
#define take(h, r) packing[h] = packing[h] | (backing[h] & only(r)); backing[h] = without(backing[h], r)

inline place_last_copy() {
  pick(peer, without(EVERYONE, h) & ~peers);
  if
  :: takes_copies(peer) && keeps(TWO_COPIES) -> hold(peer, r); staged = staged | only(r)
  :: drops(TWO_COPIES) -> staged = staged | only(r)
  :: true
  fi;
  if
  :: take(h, r)
  :: keeps(UNPLACED_IS_KEPT)
  :: drops(UNPLACED_IS_KEPT) -> backing[h] = without(backing[h], r)
  fi;
  h = 0; peer = 0; peers = 0
}

/* The sender places its copies, one after the other, and may die at any point. The rank may commit without
 * Depot::placed ever being called. */
proctype stager(byte r) {
  byte h, peer, peers;
  atomic {
    pick(h, only(r + 1) - 1); /* Helpers are alike. */
    if :: takes_copies(h) -> hold(h, r) :: else -> h = 0; goto done fi
  }
  do
  :: atomic {
       size(peers) < FAILURES - 1 -> pick(peer, without(EVERYONE, h));
       if :: takes_copies(peer) -> hold(peer, r) :: else -> h = 0; peer = 0; goto done fi;
       peers = peers | only(peer); peer = 0
     }
  :: atomic { size(peers) == FAILURES - 1 -> place_last_copy(); break }
  od;
  atomic { has(staged & DECLARED, r) -> saved = saved | only(r) }
done:
  false
}

#define KEEPERS (COPIES - drops(DRAINER_MAKES_TWO_COPIES))
#define if_has(i, records) (((held(i) & (records)) != 0) << (i))
#define holders_of(records) \
  (if_has(0, records) | if_has(1, records) | if_has(2, records) | if_has(HELPERS - 2, records) | \
   if_has(HELPERS - 1, records))
#define new_keepers(h) without(holders_of(leaving[h]) & ~keepers[h] & ~(keeps(DRAINER_IS_NO_KEEPER) * draining), h)

proctype helper(byte h) {
  byte i, r, peer;
  bit put;
  do
  :: atomic { /* WriteBack::write_pack */
       packing[h] != 0 && writing[h] == 0 && !put -> writing[h] = packing[h];
       if :: drops(STORED_AFTER_PACK) -> notices = notices | writing[h] :: else fi
     }
  :: atomic { /* put_pack */
       writing[h] != 0 && !put && (packs_named < PACKS || manifest != ABSENT) ->
       if
       :: packs_named < PACKS -> pack[packs_named] = writing[h]; packs_named++
       :: else -> late_packs = 1
       fi;
       put = 1
     }
  :: atomic { /* The rest of put_pack, and WriteBack::release. */
       put -> put = 0;
       if
       :: writing[h] != 0 && manifest != ABSENT && keeps(LATE_WRITER_TIDIES) -> tidy(manifest_packs); late_packs = 0
       :: else
       fi;
       notices = notices | writing[h]; packing[h] = packing[h] & ~writing[h]; writing[h] = 0
     }
  :: atomic { /* An old record is dropped if its step is published. */
       packing[h] != 0 && writing[h] == 0 && (manifest != ABSENT || drops(DROP_ONLY_IF_PUBLISHED)) ->
       notices = notices | packing[h]; packing[h] = 0
     }
  :: atomic { /* WriteBack::on_stored */
       ((backing[h] | packing[h] & ~writing[h]) & notices) != 0 ->
       pick(r, (backing[h] | packing[h] & ~writing[h]) & notices);
       backing[h] = without(backing[h], r); packing[h] = without(packing[h], r); r = 0
     }
  :: atomic { /* PartnerWatch, a Flush, or a drain. */
       backing[h] != 0 && keeps(BACKUP_PACKS_ITSELF) -> pick(r, backing[h]); take(h, r); r = 0
     }
  :: atomic { /* WriteBack::put_back: the write has failed, or was put off. */
       writing[h] != 0 && !put && !has(draining, h) && keeps(BACKUP_PACKS_ITSELF) ->
       backing[h] = backing[h] | writing[h]; packing[h] = packing[h] & ~writing[h]; writing[h] = 0
     }
  :: atomic { /* PassingOn or Surplus begins to look for keepers, whatever the store does. */
       leaving[h] == 0 && held(h) != 0 && (has(draining, h) || surpluses < SURPLUSES) ->
       pick(r, held(h)); leaving[h] = only(r); r = 0;
       if :: has(draining, h) :: else -> surpluses++; for_surplus = for_surplus | only(h) fi
     }
  :: atomic { /* A drainer sends its copy on, or Repair makes one that is missing. */
       moves < MOVES && held(h) != 0 && without(EVERYONE & ~(gone | draining), h) != 0 -> moves++;
       pick(r, held(h)); pick(peer, without(EVERYONE & ~(gone | draining), h));
       hold(peer, r); r = 0; peer = 0
     }
  :: atomic { /* CopyDesk::answer */
       size(keepers[h]) < KEEPERS && new_keepers(h) != 0 -> pick(peer, new_keepers(h));
       keepers[h] = keepers[h] | only(peer);
       if :: leaving[peer] == leaving[h] -> counted_on = counted_on | only(peer) & for_surplus :: else fi;
       peer = 0
     }
  :: atomic { /* Holdings::give_up */
       size(keepers[h]) == KEEPERS ->
       if
       :: has(counted_on, h) && keeps(COUNTED_SURPLUS_STAYS)
       :: else -> packing[h] = packing[h] & ~leaving[h]; backing[h] = backing[h] & ~leaving[h]
       fi;
       end_search(h)
     }
  :: atomic { leaving[h] & ~held(h) -> end_search(h) }
  :: atomic {
       has(draining & ~gone, h) && ((packing[h] | backing[h]) == 0 || drops(DRAIN_WAITS_FOR_RECORDS)) ->
       gone = gone | only(h); packing[h] = 0; backing[h] = 0; writing[h] = 0;
       promise(P5_elastic, manifest != ABSENT || (staged & DECLARED & ~recoverable) == 0)
     }
  od
}

/* Collector::scan for one block: any pack that holds a fitting record. */
inline collect(fitting) {
  pick(i, only(PACKS) - 1);
  if
  :: (pack[i] & (fitting)) != 0 -> pick(r, pack[i] & (fitting)); records = records | only(r); files = files | only(i)
  :: else -> i = 0; r = 0; goto give_up
  fi;
  i = 0; r = 0
}

/* Assembler::publish */
proctype assembler() {
  byte i, r, records, files;
again:
  atomic {
    manifest == ABSENT && (saved == DECLARED || drops(ONLY_FULL_STEPS) && has(saved, 0)) &&
    (in_packs(15) & saved) == saved ->
    collect(1 | drops(ONLY_DECIDED_DIGEST) * REFUSED);
    if :: has(saved, 2) -> collect(4) :: else fi
  }
  atomic { /* create_manifest */
    if
    :: manifest == ABSENT || drops(EXCLUSIVE_CREATE) ->
       manifest = PRESENT; manifest_packs = files; publications++;
       promise(P2_right, publications == 1);
       promise(P4_refused, (records & REFUSED) == 0);
       promise(P2_right, records == DECLARED)
    :: else -> if :: keeps(LOSER_READS_MANIFEST) -> files = manifest_packs :: else fi
    fi;
    records = 0
  }
  atomic { tidy(files); files = 0; goto done }
give_up:
  atomic { records = 0; files = 0; goto again }
done:
  false
}

proctype world() {
  byte h, i, losses, restarts;
  do
  :: atomic { size(draining) < DRAINS -> pick(h, EVERYONE); draining = draining | only(h); h = 0 }
  :: atomic {
       losses < LOSSES -> losses++; pick(h, EVERYONE);
       gone = gone | only(h); packing[h] = 0; backing[h] = 0; writing[h] = 0; end_search(h); h = 0
     }
  :: atomic { /* Holdings::recover */
       restarts < RESTARTS -> restarts++; pick(h, EVERYONE);
       packing[h] = packing[h] | backing[h]; backing[h] = 0; writing[h] = 0; end_search(h); h = 0
     }
  :: atomic { /* A user deletes the result. */
       manifest == PRESENT -> manifest = (keeps(TOMBSTONE) -> DELETED : ABSENT); manifest_packs = 0; tidy(0)
     }
  od
}

active proctype watcher() {
  if
  :: atomic { manifest == ABSENT && publications == 0 && (saved & ~recoverable) != 0 -> promise(P1_saved, false) }
  :: atomic { manifest == PRESENT && (saved & ~in_packs(manifest_packs)) != 0 -> promise(P1_saved, false) }
  :: atomic { /* Nothing else can happen. A loss or restart may leave a late pack, which the sweep is for. */
       timeout ->
       promise(not_stuck, saved != DECLARED || manifest != ABSENT || packs_named == PACKS);
       promise(no_garbage, manifest == ABSENT || LOSSES + RESTARTS > 0 || !late_packs && stray_packs == 0);
       promise(no_garbage, manifest == ABSENT || (anywhere(packing) | anywhere(backing)) == 0)
     }
  fi
}

init {
  byte i;
  atomic {
    for (i : 0 .. RECORDS - 1) { run stager(i) }
    for (i : 0 .. HELPERS - 1) { run helper(i) }
    for (i : 1 .. ASSEMBLERS) { run assembler() }
    run world()
  }
}
