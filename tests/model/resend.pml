/* One stripe of two records loses helpers one after another, while the store is down. Follows
 * src/helper/hold/resends.cpp. Its sender may place anything anywhere, name anyone, or do nothing, which covers a
 * cache that is stale or gone. The next helper may go as soon as no holder sees anything left to repair. */
#include "promises.pml"

#define SUCCESSOR_IS_ASKED 1
#define ONLY_THE_SAME_BYTES 2
#define SUCCESSOR_IS_APART 3
#define PARITY_IS_VOUCHED_FOR 4
#define TURN_ENDS 5

#define EVERYONE 31
#define NOBODY 5
#define LOSSES 2

byte held[2], held_otherwise; /* Helpers with each record, and with other bytes of the first. */
byte parities;                /* Helpers with a parity. */
byte listed[2 * (NOBODY + 1)]; /* The holder of each record, as each of those knows. NOBODY once it has copies. */
#define holder(p, r) listed[2 * (p) + (r)]
byte counts_on[2 * (NOBODY + 1)]; /* Whose parity each holder of a record counts on. NOBODY: it has copies. */
#define parity_for(h, r) counts_on[2 * (h) + (r)]
byte senders_list[2];
byte gone, resends;
bit in_turn;

#define alive (EVERYONE & ~gone)
#define lacks_record(p, r) (has(parities, p) && has(gone, holder(p, r)))
#define lacks_parity(h, r) (has(held[r], h) && has(gone, parity_for(h, r)))
#define at_work(h) (lacks_record(h, 0) || lacks_record(h, 1) || lacks_parity(h, 0) || lacks_parity(h, 1))
#define lacks_copy(r) (has(copied, r) && size(held[r]) == 1)
#define repairing (at_work(0) || at_work(1) || at_work(2) || at_work(3) || at_work(4) || lacks_copy(0) || lacks_copy(1))
#define recoverable(r) (held[r] != 0 || parities != 0 && held[1 - r] != 0)
#define is_whole(p) (has(parities, p) && !has(gone, holder(p, 0)) && !has(gone, holder(p, 1)))
byte copied; /* Records that count on copies. */
byte among;
#define choose(chosen, set) among = set; pick(chosen, among); among = 0

init {
  byte h, r, s;
  atomic {
    for (h : 0 .. 2 * NOBODY + 1) { listed[h] = NOBODY; counts_on[h] = NOBODY }
    held[0] = only(0); held[1] = only(1); parities = only(2); senders_list[1] = 1;
    holder(2, 0) = 0; holder(2, 1) = 1; parity_for(0, 0) = 2; parity_for(1, 1) = 2; h = 0
  }
  do
  :: atomic {
       !repairing && size(gone) < LOSSES -> choose(h, alive); gone = gone | only(h); in_turn = 1;
       held[0] = without(held[0], h); held[1] = without(held[1], h); parities = without(parities, h);
       held_otherwise = without(held_otherwise, h); h = 0;
       promise(P1_saved, recoverable(0) && recoverable(1))
     }
  :: atomic { /* KeptStripes. Intake::check_receipts keeps a parity off the disks of its records. */
       in_turn && resends < 2 -> resends++; choose(h, alive); choose(r, 3);
       if
       :: held[r] = held[r] | only(h); senders_list[r] = h
       :: held_otherwise = held_otherwise | only(h)
       :: !has(parities, h) && h != senders_list[0] && h != senders_list[1] && senders_list[0] != senders_list[1] ->
          parities = parities | only(h); holder(h, 0) = senders_list[0]; holder(h, 1) = senders_list[1]
       fi;
       h = 0; r = 0
     }
  :: atomic { in_turn && keeps(TURN_ENDS) -> in_turn = 0 }
  :: atomic { /* Resends::check_records and check_parities, for a successor `s`. */
       in_turn && repairing && resends < 3 -> resends++; choose(h, alive); choose(r, 3); choose(s, alive);
       if
       :: lacks_record(h, r) &&
          (has(held[r], s) || drops(SUCCESSOR_IS_ASKED) || drops(ONLY_THE_SAME_BYTES) && r == 0 && has(held_otherwise, s)) &&
          (s != h && s != holder(h, 1 - r) || drops(SUCCESSOR_IS_APART)) ->
          holder(h, r) = s; parity_for(s, r) = h
       :: lacks_parity(h, r) && s != h && (is_whole(s) || drops(PARITY_IS_VOUCHED_FOR)) -> parity_for(h, r) = s
       :: else
       fi;
       h = 0; r = 0; s = 0
     }
  :: atomic { /* Repair */
       !in_turn && repairing -> choose(h, alive); choose(r, 3);
       if
       :: lacks_record(h, r) -> held[r] = held[r] | only(h); holder(h, r) = NOBODY; copied = copied | only(r)
       :: lacks_parity(h, r) -> parity_for(h, r) = NOBODY; copied = copied | only(r)
       :: lacks_copy(r) -> held[r] = held[r] | only(h)
       :: else
       fi;
       h = 0; r = 0
     }
  :: atomic { timeout -> promise(not_stuck, !repairing); break }
  od
}
