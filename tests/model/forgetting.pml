/* One epoch whose members are destroyed and forgotten, in any number and at any moment, while two drivers look for its
 * successor. News of one that the members have chosen may come at any later time, and its own members then save
 * blocks. A third driver only finishes what it finds accepted.
 * Follows Handover and seek_successor. epochs.pml has everything that a minority's faults can do. */
#include "promises.pml"

#define HEARS_EVERY_SURVIVOR 1
#define ADOPT_ACCEPTED 2
#define READ_STORE 3
#define NUMBERED_FAR_AHEAD 4
#define STORE_JUDGES 5
#define ASKS_EVERY_HELPER 6
#define OFFERS_ARE_DISTRUSTED 7
#define LINKS_COMPETE 8
#define LOST_QUORUM_IGNORES_NOMINEE 9

#ifndef VOTES /* 0: the ledger is empty. */
#define VOTES 1
#endif

#ifndef FINISHER /* The third driver. */
#define FINISHER 0
#endif

#define NEXT 1
#define FAR_AHEAD (keeps(NUMBERED_FAR_AHEAD) -> 2 : NEXT)

byte forgotten, voters; /* Of one block. */
byte round[MEMBER_COUNT], accepted_round[MEMBER_COUNT], accepted[MEMBER_COUNT];

/* Successors, each named by the driver that made it. */
byte number[3];
byte has_vote, forced, decided;
byte known, distrusted, saving; /* By living helpers, which are one here. */
byte link;                      /* In the store, under the next number. */
bit has_later_link;

#define is_lost (size(lost) >= MAJORITY)
#define suffices(set) (size(set) >= MAJORITY || ((set) | lost) == MEMBERS || drops(HEARS_EVERY_SURVIVOR) && is_lost)
#define rival (3 - e)

inline stop() { h = 0; e = 0; heard = 0; promisers = 0; lost = 0; latest = 0; was_stored = 0; goto done }

/* What a forced successor gives up is only what the forgotten alone knew. */
inline decide() {
  if
  :: has(forced, e) ->
     promise(P1_saved, (voters & ~forgotten) == 0 || has(has_vote, e));
     promise(P1_saved, !was_stored);
     promise(P1_saved, saving == 0)
  :: else -> promise(P1_saved, size(voters) < MAJORITY || has(has_vote, e))
  fi;
  promise(P2_right, !has(decided, rival) || number[rival] != number[e]);
  decided = decided | only(e)
}

inline save(e) { promise(P1_saved, (decided & forced) == 0); saving = saving | only(e); e = 0 }

proctype driver(byte me) {
  byte h, e, heard, promisers, lost, latest;
  bit was_stored;
  do
  :: atomic {
       pick(h, MEMBERS & ~heard & ~lost);
       if
       :: has(forgotten, h) -> lost = lost | only(h)
       :: !has(forgotten, h) && round[h] <= me ->
          round[h] = me; heard = heard | only(h);
          if :: keeps(ADOPT_ACCEPTED) && accepted_round[h] > latest -> latest = accepted_round[h]; e = accepted[h] :: else fi
       :: else -> stop()
       fi;
       h = 0;
       if :: suffices(heard) -> break :: else fi
     }
  od;
  atomic { /* seek_successor */
    if
    :: is_lost && keeps(ASKS_EVERY_HELPER) ->
       if :: known != 0 -> stop() :: else fi;
       distrusted = keeps(OFFERS_ARE_DISTRUSTED)
    :: else
    fi
  }
  atomic { /* Handover::prove_head and make_offer */
    was_stored = is_lost && (link != 0 || has_later_link);
    if :: was_stored && keeps(READ_STORE) -> stop() :: else fi;
    if :: is_lost && !has(forced, e) && keeps(LOST_QUORUM_IGNORES_NOMINEE) -> e = 0 :: else fi;
    if :: e == 0 && me == 3 -> stop() :: else fi;
    if
    :: e == 0 ->
       e = me; has_vote = has_vote | ((voters & heard) != 0) << e;
       forced = forced | is_lost << e; number[e] = (is_lost -> FAR_AHEAD : NEXT)
    :: else
    fi;
    promisers = heard; heard = 0; latest = 0
  }
  do
  :: atomic { /* `heard` are now those that have accepted. */
       !suffices(heard) -> pick(h, MEMBERS & ~heard & ~lost);
       if
       :: has(forgotten, h) || round[h] > me || !has(promisers, h) && accepted[h] != 0 && accepted[h] != e -> stop()
       :: else
       fi;
       round[h] = me; accepted_round[h] = me; accepted[h] = e; heard = heard | only(h); h = 0
     }
  :: atomic { /* Handover::conclude */
       suffices(heard) ->
       if
       :: !has(forced, e) -> decide()
       :: has(forced, e) && (link == 0 || drops(STORE_JUDGES)) -> link = e; decide()
       :: else
       fi;
       stop()
     }
  od;
done:
  false
}

active proctype world() {
  byte h;
  do
  :: atomic { forgotten != MEMBERS -> forgotten = 2 * forgotten + 1 } /* Members are alike. */
  :: atomic { (decided & ~forced) != 0 -> known = decided & ~forced }
  :: atomic { known != 0 && link == 0 -> pick(h, known); link = h; h = 0 }
  :: atomic { known != 0 && !distrusted -> pick(h, known); save(h) }
  :: atomic { /* Distrusted members hand it over, which takes the store. */
       known != 0 && (link == 0 || has(known, link)) -> pick(h, known);
       if :: keeps(LINKS_COMPETE) -> link = h :: else fi;
       save(h)
     }
  :: atomic { saving != 0 -> has_later_link = 1; known = 0 } /* It is parked, and leaves the helpers. */
  od
}

init {
  atomic {
    if :: VOTES -> select (voters : 0 .. MEMBERS) :: else fi;
    run driver(1); run driver(2);
    if :: FINISHER -> run driver(3) :: else fi
  }
}
