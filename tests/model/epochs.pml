/* A run's chain of epochs, and one block's register in them: rival drivers and proposers, parking, drains, restarts
 * with old or empty disks, and copies that are dropped and come back. Follows src/helper/ledger.
 * A request and its answer are one step, which may come at any time or never. So may a write to the store, which is
 * how the store is down. etcd is only a hint, so whoever acts may start from any epoch that was ever decided: that
 * covers an etcd that is down, emptied or restored to any backup. */
#include "promises.pml"

#define RESTART_SEALS 1
#define SYNC_BEFORE_REPLY 2
#define SEAL_SHOWS_UNSYNCED 3
#define UNIQUE_BALLOTS 4
#define BOTH_OF_TWO_VOTE 5
#define INERT_UNTIL_DECIDED 6
#define SEAL_NEEDS_QUORUM 7
#define DISTRUST_RESTARTED 8
#define FORGOTTEN_IS_NO_SEAL 9
#define UNIQUE_ROUNDS 10
#define PROMISE_IS_KEPT 11
#define WITNESS_IS_LISTED 12
#define ADOPT_ACCEPTED 13
#define ACCEPT_IS_SYNCED 14
#define ACCEPT_TO_INCARNATION 15
#define ACCEPTS_MUST_SUFFICE 16
#define OWN_PROPOSAL_ID 17
#define INSTALL_TO_INCARNATION 18
#define NO_INSTALL_AFTER_DROP 19
#define INSTALL_ON_ALL 20
#define ABSENCE_PROVES_NOTHING 21
#define KEEP_UNTIL_STORED 22
#define KEEP_UNTIL_FELLOWS_KNOW 23
#define READ_STORE 24
#define READ_STORE_AFTER_SEAL 25
#define DRAINER_AWAITS_OUTCOME 26
#define DRAINER_TELLS_SUCCESSORS 27
#define NEW_FOLDER_IS_NO_MEMBER 28
#define EXCLUSIVE_CREATE 29
#define FIRST_SNAPSHOT_COUNTS 30
#define PUBLISH_BEFORE_PARKING 31
#define PUBLISH_ONLY_DECIDED 32
#define UNLISTED_DISTRUSTS 33
#define DISTRUST_ENDS_PROMISES 34
#define UNHEARD_KEEP_ACCEPTS 35
#define CLOSING_IS_INHERITED 36
#define CLOSED_IS_THE_LAST 37
#define COPY_ONLY_CHOSEN 38
#define SEAL_TELLS_CHANGES 39
#define UNPROVED_ARE_KEPT 40
#define LOSER_STAYS_OUT 41
#define SHARED_BINDS_ITS_OWN 42
#define MARK_ENDS_THE_MEMBER 43
#define MARK_NEEDS_STORED_LINKS 44
#define PASSING_IS_FOR_GOOD 45
#define BARE_JUDGES_ARE_INTACT 46
#define PASSING_ADOPTS 47

/* Bounds. Each proposer has one ballot and a digest of its own, and each driver has one round. */
#ifndef RESIZES /* 1: the setting changes, so any epoch may bear one failure fewer. */
#define RESIZES 0
#endif
#ifndef VACANCIES /* 0: every name has a member. */
#define VACANCIES 1
#endif
#ifndef PROPOSERS /* A third has the second's batch, and so shares its ballot and its digest. */
#define PROPOSERS 1
#endif
#ifndef DRIVERS
#define DRIVERS 2
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef BAD_DISKS /* Old, wiped or forgotten. */
#define BAD_DISKS 0
#endif
#ifndef DRAINS
#define DRAINS 0
#endif
#ifndef DISCARDS
#define DISCARDS 0
#endif
#ifndef UNLISTINGS
#define UNLISTINGS 0
#endif
#ifndef COMPLETE /* 1: the block is all of its step, which can then be published. */
#define COMPLETE 0
#endif
#ifndef CLOSES /* 1: any driver may have been asked to close the run. */
#define CLOSES 0
#endif
#ifndef EARLY /* 1: a driver may copy the vote before it seals. */
#define EARLY 0
#endif
#ifndef STORE /* 0: it is down for good, and the search looks for a handover all the same. */
#define STORE 1
#endif

#define borne(e) (FAILURES - has(smaller, e))
#define majority(e) (borne(e) + 1)
#define HELPERS (MEMBER_COUNT + 1)
#define EVERYONE (only(HELPERS) - 1)
#define first_names(e) (only(2 * borne(e) + 1) - 1)
#define with_vacancies(e) (only(majority(e)) - 1)
#define EPOCHS (DRIVERS + 1) /* The first, and what each driver proposes. */
#define DECIDED 3
#define PASSING 4 /* The round of a seal that makes the store the judge. */
#define is_bare(e) (size(names[e]) == majority(e))

#define NONE 0
#define INTACT 1
#define RESTARTED 2
#define BLANK 3   /* Made by a seal that found none. */
#define RETIRED 4 /* A tombstone. */
#define DROPPED 5 /* By this incarnation. */
#define FORMER 6  /* None, and the folder has another number than the member had. */

typedef Copy {
  unsigned standing : 3;
  unsigned promised : 2; /* The block's register. */
  unsigned ballot : 2;
  unsigned digest : 2;
  unsigned disk_ballot : 2;
  unsigned disk_digest : 2;
  unsigned round : 3;     /* The link's register. A copy that has promised a round is sealed. */
  unsigned accepted_round : 2;
  unsigned accepted : 2;
  unsigned carries : 1   /* Has synced that its epoch is decided. */
}
Copy copies[EPOCHS * HELPERS];
#define copy(e, h) copies[(e) * HELPERS + (h)]
#define holds(e, h) (copy(e, h).standing == INTACT || copy(e, h).standing == RESTARTED)
#define voting(e, h) (copy(e, h).standing == INTACT && copy(e, h).round == 0)

byte names[EPOCHS];          /* None: parked. */
byte smaller;
byte closed;                 /* The epochs that are closing, or closed if they are parked. */
byte number[EPOCHS];
byte installed[EPOCHS];      /* The digest that it starts with, or 0. */
byte stored;                 /* The number of the highest link in the store. */
byte keyed;                  /* The successors of bare epochs that it has. Lower links may be missing. */
byte marked[EPOCHS];         /* The members of which it says that they have drained. */
byte snapshot[EPOCHS];       /* In the store, by number: 0 for no file, or else 1 + digest. */
byte published;              /* The digest in the manifest. */
byte left, forgotten, spoiled;
byte unlisted;               /* Running helpers whose entries etcd has lost. */
byte promisers[DRIVERS + 1]; /* Those that are still the incarnation which answered this driver. */
byte syncing[PROPOSERS + 1]; /* Members whose write of this proposer's vote is in flight. */

/* What is true, whoever knows it. Anyone may learn it at any time. */
byte decided = 1, head, next[EPOCHS];
byte saved, newest_empty;    /* The newest epoch that began without a vote. */
bit parked_is_free = 1, stays_closed = 1, stays_put = 1;
#define has_lost(e) (!has(decided, e) && number[e] <= number[head])

#include "epochs_votes.pml"

inline decide(old, e) {
  promise(P2_right, next[old] == 0 || next[old] == e);
  promise(stays_put, STORE);
  if
  :: next[old] == 0 ->
     if :: names[e] == 0 -> installed[e] = snapshot[number[e]] - 1 :: else fi;
     promise(stays_closed, (closed & decided) == 0 || has(closed, e) && (names[head] != 0 || !has(closed, head)));
     next[old] = e; head = e; decided = decided | only(e);
     promise(P5_elastic, (names[e] & left & ~spoiled) == 0);
     promise(P1_saved, saved == 0 || installed[e] != 0);
     promise(P2_right, published == 0 || installed[e] == published);
     promise(parked_is_free, names[e] != 0 || !COMPLETE || installed[e] == 0 || published != 0);
     if :: installed[e] == 0 -> newest_empty = number[e] :: else -> learn(installed[e], e) fi
  :: else
  fi
}

inline install(e, h) {
  copy(e, h).standing = INTACT;
  if
  :: installed[e] != 0 ->
     copy(e, h).ballot = DECIDED; copy(e, h).digest = installed[e];
     copy(e, h).disk_ballot = DECIDED; copy(e, h).disk_digest = installed[e]
  :: else
  fi
}

inline blank(e, h, becomes) {
  copy(e, h).standing = becomes; copy(e, h).promised = 0; copy(e, h).ballot = 0; copy(e, h).digest = 0;
  copy(e, h).disk_ballot = 0; copy(e, h).disk_digest = 0;
  copy(e, h).round = 0; copy(e, h).accepted_round = 0; copy(e, h).accepted = 0; copy(e, h).carries = 0
}

#define ROUND (passes -> PASSING : (keeps(UNIQUE_ROUNDS) -> me : 1))
#define may_take(h) \
  (!has(left, h) && copy(old, h).standing != RETIRED && copy(old, h).standing != FORMER && \
   (copy(old, h).round <= ROUND || drops(PROMISE_IS_KEPT)))

/* Whether the promises, or the accepts, of these members count. */
#define enough_intact(set) \
  (size((set) & intact | drops(FORGOTTEN_IS_NO_SEAL) * lost) + drops(SEAL_NEEDS_QUORUM) >= majority(old))
#define suffices(set) \
  (enough_intact(set) || ((set) | lost) == names[old] && size(wiped | lost) <= borne(old) && ((set) & ~wiped) != 0 && \
   (passes || !is_bare(old) || drops(BARE_JUDGES_ARE_INTACT)))

inline stop() {
  old = 0; e = 0; h = 0; heard = 0; intact = 0; wiped = 0; lost = 0; doubted = 0; latest = 0; highest = 0; value = 0; targets = 0;
  promisers[me] = 0; passes = 0; forget_early();
  goto done
}

inline seal(h) {
  if :: !holds(old, h) -> copy(old, h).standing = BLANK; wiped = wiped | only(h) :: else fi;
  if
  :: copy(old, h).standing == RESTARTED && DISCARDS > 0 && keeps(WITNESS_IS_LISTED) -> doubted = doubted | unlisted | forgotten
  :: else
  fi;
  copy(old, h).round = (passes && drops(PASSING_IS_FOR_GOOD) -> me : ROUND); copy(old, h).promised = 0;
  promisers[me] = promisers[me] | only(h); heard = heard | only(h);
  if
  :: copy(old, h).standing == INTACT || drops(DISTRUST_RESTARTED) && holds(old, h) -> intact = intact | only(h)
  :: else
  fi;
  if
  :: keeps(ADOPT_ACCEPTED) && (!passes || keeps(PASSING_ADOPTS)) && copy(old, h).accepted_round > latest ->
     latest = copy(old, h).accepted_round; e = copy(old, h).accepted
  :: else
  fi;
  if :: is_left_out(old, h) :: else -> read_vote(old, h) fi
}

/* Installs the votes on new members, or writes the snapshot, under an id of this driver's own. */
inline propose() {
  e = (keeps(OWN_PROPOSAL_ID) -> me : number[old] + 1);
  number[e] = number[old] + 1;
  if
  :: CLOSES -> closed = closed | only(e)
  :: !has(closed, old) || drops(CLOSING_IS_INHERITED)
  fi;
  if :: RESIZES -> smaller = smaller | only(e) :: skip fi;
  if
  :: targets = first_names(e) << 1
  :: VACANCIES -> targets = with_vacancies(e)
  :: STORE && names[old] != 0 &&
     (!COMPLETE || value == 0 || published != 0 || drops(PUBLISH_BEFORE_PARKING) || drops(PUBLISH_ONLY_DECIDED)) ->
     if :: drops(PUBLISH_ONLY_DECIDED) && published == 0 -> published = value :: else fi;
     if :: snapshot[number[e]] == 0 || drops(FIRST_SNAPSHOT_COUNTS) -> snapshot[number[e]] = 1 + value :: else fi;
     promise(P1_saved, names[head] != 0 || saved == 0 || snapshot[number[head]] == 1 + saved);
     value = 0
  fi;
  promise(P2_right, !has(decided, e) || installed[e] == value);
  installed[e] = value;
  for (h : 0 .. HELPERS - 1) {
    if :: has(targets & ~left, h) -> install(e, h) :: else fi
  }
  names[e] = targets;
  if :: (targets & left) != 0 && keeps(INSTALL_ON_ALL) -> stop() :: else fi;
  if :: drops(INERT_UNTIL_DECIDED) -> decided = decided | only(e) :: else fi;
  h = 0; targets = 0
}

#define needs_store (!enough_intact(heard) && (intact == 0 || wiped != 0 || (intact & doubted) != 0))

proctype driver(byte me) {
  byte old, e, h, heard, intact, wiped, lost, doubted, latest, highest, value, targets;
  byte sources, told[HELPERS], proofs, chosen, chosen_ballot;
  bit passes;
#if DROP == READ_STORE_AFTER_SEAL
  stored == 0;
#endif
  do
  :: atomic {
       EARLY && (heard | lost) == 0 && size(sources) < majority(old);
       if :: sources == 0 -> pick(old, decided) :: else fi;
       if :: names[old] == 0 -> stop() :: else -> pick(h, names[old] & ~sources) fi;
       if :: voting(old, h) -> copy_early(old, h) :: else -> stop() fi;
       h = 0
     }
  :: atomic {
       sources == 0 || size(sources) == majority(old);
       if :: (heard | lost | sources) == 0 -> pick(old, decided) :: else fi;
       if :: names[old] == 0 && has(closed, old) && keeps(CLOSED_IS_THE_LAST) -> stop() :: else fi;
       if :: names[old] == 0 -> value = snapshot[number[old]] - 1; break :: else fi;
       if :: STORE && (heard | lost) == 0 && is_bare(old) -> passes = 1 :: skip fi;
       pick(h, names[old] & ~heard & ~lost);
       if /* A forgotten helper may be alive, and the driver may not know that it is forgotten. */
       :: has(forgotten, h) -> lost = lost | only(h)
       :: has(marked[old], h) || /* Or it drained before epoch 0, said so, and came back as the same member. */
          h == 0 && drops(MARK_ENDS_THE_MEMBER) ->
          lost = lost | only(h); wiped = wiped | only(h)
       :: may_take(h) -> seal(h)
       :: else -> stop()
       fi;
       h = 0;
       if
       :: suffices(heard) || passes && intact != 0 -> break
       :: else
       fi
     }
  od;
  atomic { /* Members that have dropped their copies look like empty or old disks. Only the store can tell. */
    STORE || names[old] != 0 && !needs_store;
    if
    :: names[old] != 0 && needs_store && stored > number[old] && keeps(READ_STORE) && keeps(READ_STORE_AFTER_SEAL) -> stop()
    :: else
    fi;
    add_chosen();
    if :: e == 0 -> propose() :: else fi;
    heard = 0; doubted = 0; latest = 0; highest = 0; value = 0
  }
  do
  :: atomic { /* The store judges what follows a parked epoch. */
       names[old] == 0;
       if
       :: stored <= number[old] || drops(EXCLUSIVE_CREATE) -> decide(old, e); stored = number[e]
       :: else
       fi;
       stop()
     }
  :: atomic { /* And what follows a bare one that has passed that on. */
       passes;
       if
       :: !has(keyed, next[old]) ->
          decide(old, e); keyed = keyed | only(e); stored = (number[e] > stored -> number[e] : stored)
       :: else
       fi;
       stop()
     }
  :: atomic { /* `heard` are now those that have accepted. */
       names[old] != 0 && !passes;
       pick(h, names[old] & ~heard & ~lost);
       if /* One that the driver has not heard counts too, if it is the incarnation that was installed. */
       :: may_take(h) && copy(old, h).standing == INTACT &&
          (has(promisers[me], h) || copy(old, h).accepted == 0 || copy(old, h).accepted == e || drops(UNHEARD_KEEP_ACCEPTS)) ->
          intact = intact | only(h)
       :: may_take(h) && copy(old, h).standing != INTACT && copy(old, h).standing != DROPPED &&
          (has(promisers[me], h) || drops(ACCEPT_TO_INCARNATION))
       :: else -> stop()
       fi;
       if :: !holds(old, h) -> copy(old, h).standing = BLANK :: else fi;
       copy(old, h).round = ROUND; copy(old, h).accepted_round = ROUND; copy(old, h).accepted = e;
       heard = heard | only(h); promisers[me] = without(promisers[me], h); h = 0;
       if
       :: suffices(heard) || drops(ACCEPTS_MUST_SUFFICE) && size(heard) >= majority(old) -> decide(old, e); stop()
       :: else
       fi
     }
  od;
done:
  false
}

#include "epochs_world.pml"

init {
  byte i;
  atomic {
    if :: RESIZES -> smaller = 1 :: skip fi;
    if :: names[0] = first_names(0) :: VACANCIES -> names[0] = with_vacancies(0) fi;
    for (i : 0 .. HELPERS - 1) { copy(0, i).standing = has(names[0], i) }
    for (i : 0 .. PROPOSERS - 1) { run proposer(i) }
#if DRIVERS > 0
    for (i : 1 .. DRIVERS) { run driver(i) }
#endif
    run world()
  }
}
