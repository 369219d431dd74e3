/* One block's register, through rival proposers, racing handovers, parking, restarts, drains and one bad disk.
 * Follows src/ledger. A request and its answer are one step, which may come at any time or never. */
#include "promises.pml"

#define RESTART_SEALS 1          /* Rule 1 */
#define SYNC_BEFORE_REPLY 2      /* Rules 1 and 5: proposers and learners count only synced votes. */
#define DISTRUST_RESTARTED 3     /* Rule 2 */
#define MEET_EVERY_QUORUM 4      /* Rule 2: one intact member is enough of two, but not of three. */
#define OWN_CONFIG_ID 5          /* Rule 3 */
#define INERT_UNTIL_SWAP 6       /* Rule 3 */
#define INSTALL_TO_INCARNATION 7 /* Rule 4 */
#define SEAL_SHOWS_UNSYNCED 8    /* Rule 5 */
#define UNIQUE_BALLOTS 9         /* Rule 6 */
#define SWAP_NEEDS_ACTIVE 10     /* Rule 7 */
#define BOTH_OF_TWO_VOTE 11
#define FORGOTTEN_IS_NO_SEAL 12
#define FIRST_SNAPSHOT_COUNTS 13
#define DISCARD_ONLY_SUPERSEDED 14
#define SWAP_NEEDS_TURN 15       /* Rule 11, like the rest */
#define SEAL_ENDS_EARLIER_TURNS 16
#define ADOPT_NOMINEE 17
#define NOMINEE_IS_SYNCED 18
#define PLEDGE_BEFORE_NOMINATION 19

/* Bounds. Each proposer has one ballot and a digest of its own, and each driver makes one attempt. */
#ifndef PROPOSERS
#define PROPOSERS 2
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

#ifndef OUTAGE /* 1: drivers may turn to the old members, whatever becomes of their swap. */
#define OUTAGE 0
#endif

#define HELPERS 4
#define EVERYONE 15
#define CONFIGS (DRIVERS + 1)
#define DECIDED 7
#define WIPED 0
#define INTACT 1
#define RESTARTED 2

typedef Copy {
  unsigned standing : 2;
  unsigned sealed : 1;
  unsigned promised : 3;
  unsigned ballot : 3;
  unsigned digest : 2;
  unsigned disk_ballot : 3;
  unsigned disk_digest : 2;
  unsigned latest_turn : 2;
  unsigned nominee_turn : 2;
  unsigned nominee : 2
}
Copy copies[CONFIGS * HELPERS];
#define copy(c, h) copies[(c) * HELPERS + (h)]

byte members[CONFIGS];    /* None: parked. */
byte offered[CONFIGS];    /* Its members, if it wins. */
byte successor[CONFIGS];  /* These two only with OUTAGE, since they add states. */
byte generation[CONFIGS];
byte installed[CONFIGS];  /* The digest in its Install message, or 0. */
byte addressed[CONFIGS];  /* The helpers that are still the incarnation which that message names. */
byte current;             /* In etcd. */
byte known = 1;           /* Configurations that a proposer, however stale, may use. */
byte draining, left, forgotten, pledged;
byte snapshot[CONFIGS];   /* In the store, by generation: 0 for no file, or else 1 + digest. */
byte syncing[PROPOSERS + 1]; /* Members whose write of this proposer's vote is in flight. */
byte started;             /* Drivers are alike, so they start in order. That is their turn. */
byte saved;               /* The digest that anyone has taken as decided. */
byte newest_empty;        /* The newest generation that began without a vote. */

#define quorum(c) (drops(BOTH_OF_TWO_VOTE) && size(members[c]) == 2 -> 1 : 2)
#define voting(c, h) (copy(c, h).standing == INTACT && !copy(c, h).sealed)

inline learn(value, c) {
  promise(P2_right, saved == 0 || saved == value);
  promise(P1_saved, generation[c] >= newest_empty);
  saved = value
}

inline erase(c, h) {
  copy(c, h).standing = WIPED; copy(c, h).sealed = 0; copy(c, h).promised = 0;
  copy(c, h).ballot = 0; copy(c, h).digest = 0; copy(c, h).disk_ballot = 0; copy(c, h).disk_digest = 0;
  copy(c, h).latest_turn = 0; copy(c, h).nominee_turn = 0; copy(c, h).nominee = 0
}

/* Members::on_install */
inline install(c, h, value) {
  if :: copy(c, h).standing == WIPED -> copy(c, h).standing = INTACT :: else fi;
  if
  :: value != 0 && copy(c, h).ballot != DECIDED ->
     copy(c, h).ballot = DECIDED; copy(c, h).digest = value;
     copy(c, h).disk_ballot = DECIDED; copy(c, h).disk_digest = value
  :: else
  fi
}

/* Proposer::try_once. Its Accept stays on the way for ever, as when another helper repeats a COMMIT. */
proctype proposer(byte me) {
  byte c, h, yes, highest, value = me + 1;
#define BALLOT (keeps(UNIQUE_BALLOTS) -> me + 1 : 1)
  do
  :: atomic {
       if :: yes == 0 -> pick(c, known) :: else fi;
       if
       :: pick(h, members[c] & ~yes);
          if
          :: voting(c, h) && copy(c, h).promised <= BALLOT ->
             copy(c, h).promised = BALLOT;
             yes = yes | only(h);
             if :: copy(c, h).ballot > highest -> highest = copy(c, h).ballot; value = copy(c, h).digest :: else fi
          :: else
          fi
       :: members[c] == 0
       fi;
       h = 0;
       if
       :: size(yes) == quorum(c) -> yes = 0; highest = 0; break
       :: yes == 0 -> c = 0
       :: else
       fi
     }
  od;
  do
  :: atomic { /* Acceptor::accept */
       (members[c] & ~yes & ~syncing[me]) != 0 -> pick(h, members[c] & ~yes & ~syncing[me]);
       if
       :: voting(c, h) &&
          (copy(c, h).ballot == DECIDED -> copy(c, h).digest == value : copy(c, h).promised <= BALLOT) ->
          if
          :: copy(c, h).ballot != DECIDED && copy(c, h).ballot != BALLOT ->
             copy(c, h).promised = BALLOT; copy(c, h).ballot = BALLOT; copy(c, h).digest = value
          :: else
          fi;
          syncing[me] = syncing[me] | only(h);
          if :: drops(SYNC_BEFORE_REPLY) && size(yes | syncing[me]) >= 2 -> learn(value, c) :: else fi
       :: else
       fi;
       h = 0
     }
  :: atomic { /* The vote is synced, and the proposer or a publisher hears of it. */
       syncing[me] != 0 -> pick(h, syncing[me]);
       syncing[me] = without(syncing[me], h);
       if
       :: copy(c, h).standing != WIPED && copy(c, h).disk_ballot < BALLOT ->
          copy(c, h).disk_ballot = BALLOT; copy(c, h).disk_digest = value
       :: else
       fi;
       yes = yes | only(h);
       if :: size(yes) >= quorum(c) -> learn(value, c) :: else fi;
       h = 0
     }
  od
}

/* Members::on_read, as Handover::seal_members counts it. */
inline seal(c, h) {
  if
  :: OUTAGE && keeps(SEAL_ENDS_EARLIER_TURNS) && copy(c, h).standing == INTACT && copy(c, h).latest_turn < me ->
     copy(c, h).latest_turn = me
  :: else
  fi;
  if
  :: keeps(ADOPT_NOMINEE) && copy(c, h).nominee_turn > nominee_turn ->
     nominee_turn = copy(c, h).nominee_turn; nominee = copy(c, h).nominee
  :: else
  fi;
  if
  :: copy(c, h).standing == WIPED -> wiped++
  :: copy(c, h).standing == INTACT -> intact++; copy(c, h).sealed = 1; copy(c, h).promised = 0
  :: copy(c, h).standing == RESTARTED -> intact = intact + drops(DISTRUST_RESTARTED)
  fi;
  if
  :: keeps(SEAL_SHOWS_UNSYNCED) && copy(c, h).ballot > highest ->
     highest = copy(c, h).ballot; value = copy(c, h).digest
  :: drops(SEAL_SHOWS_UNSYNCED) && copy(c, h).disk_ballot > highest ->
     highest = copy(c, h).disk_ballot; value = copy(c, h).disk_digest
  :: else
  fi
}

#define may_hand_over(c) \
  (intact + (keeps(MEET_EVERY_QUORUM) -> 2 : 3) > size(members[c]) && intact > 0 || \
   heard == members[c] && (wiped == 0 || wiped + lost <= 1))

inline win() {
  promise(P2_right, successor[old] == 0 || successor[old] == c);
  successor[old] = OUTAGE * c; members[c] = targets; known = known | only(c);
  value = (targets == 0 -> snapshot[generation[c]] - 1 : installed[c]);
  promise(P5_elastic, (targets & left) == 0);
  promise(P1_saved, saved == 0 || value != 0);
  if :: value == 0 -> newest_empty = generation[c] :: else -> learn(value, c) fi;
  value = 0
}

/* Handover::attempt */
proctype driver(byte me) {
  byte old, c, h, heard, intact, wiped, lost, highest, value, targets, nominee, nominee_turn;
  bit is_nominee, swapped;
  atomic { me == started + 1 -> started++; old = current }
  do
  :: atomic { members[old] == 0 -> value = snapshot[generation[old]] - 1; break }
  :: atomic {
       (members[old] & ~heard) != 0 -> pick(h, members[old] & ~heard);
       heard = heard | only(h);
       if
       :: has(forgotten, h) -> lost++; intact = intact + drops(FORGOTTEN_IS_NO_SEAL)
       :: seal(old, h) /* A forgotten helper may be alive, and the driver's view may be stale. */
       fi;
       h = 0;
       if :: may_hand_over(old) -> heard = 0; intact = 0; wiped = 0; lost = 0; highest = 0; break :: else fi
     }
  od;
  atomic {
    if
    :: nominee != 0 ->
       c = nominee; targets = offered[c]; is_nominee = 1; nominee = 0; nominee_turn = 0; value = 0; goto offer
    :: else
    fi;
    c = (keeps(OWN_CONFIG_ID) -> me : generation[old] + 1);
    generation[c] = generation[old] + 1;
    if /* One member replaced, a ledger of two, or parked. */
    :: targets = 14
    :: targets = 3
    :: members[old] != 0 -> targets = 0
    fi;
    if
    :: targets == 0 && (snapshot[generation[c]] == 0 || drops(FIRST_SNAPSHOT_COUNTS)) ->
       snapshot[generation[c]] = 1 + value
    :: else
    fi;
    for (h : 0 .. HELPERS - 1) {
      if :: has(targets & ~left, h) -> install(c, h, value) :: else fi
    }
    h = 0;
    if :: targets != 0 -> addressed[c] = targets; installed[c] = value :: else fi;
    offered[c] = OUTAGE * targets;
    if :: drops(INERT_UNTIL_SWAP) -> members[c] = targets; known = known | only(c) :: else fi;
    value = 0;
    if :: (targets & left) != 0 -> goto done :: else fi
  }
offer:
  do
  :: atomic { /* Handover::switch_to */
       !swapped -> swapped = 1;
       if
       :: current == old && (started == me || members[old] == 0 || drops(SWAP_NEEDS_TURN)) &&
          (is_nominee || drops(SWAP_NEEDS_ACTIVE) || (targets & (draining | forgotten)) == 0) ->
          if :: successor[old] != c -> win() :: else fi;
          current = c; pledged = 0
       :: else
       fi;
       if :: !OUTAGE -> old = 0; c = 0; targets = 0; swapped = 0; goto done :: else fi
     }
  :: atomic { /* Members::on_pledge */
       OUTAGE && !is_nominee && members[old] != 0 && targets != 0 && (targets & left) == 0 -> is_nominee = 1;
       if :: keeps(PLEDGE_BEFORE_NOMINATION) && current == old -> pledged = pledged | targets :: else fi
     }
  :: atomic { /* Member::nominate */
       is_nominee && size(heard) < 2 -> pick(h, members[old] & ~heard);
       if
       :: copy(old, h).standing == INTACT && copy(old, h).latest_turn <= me ->
          copy(old, h).sealed = 1; copy(old, h).promised = 0;
          copy(old, h).latest_turn = me; copy(old, h).nominee_turn = me; copy(old, h).nominee = c;
          heard = heard | only(h);
          if :: size(heard) == 2 && successor[old] != c -> win() :: else fi
       :: else
       fi;
       h = 0
     }
  od;
done:
  false
}

inline restart(h, disk) {
  d_step {
    for (c : 0 .. CONFIGS - 1) {
      if :: keeps(INSTALL_TO_INCARNATION) -> addressed[c] = without(addressed[c], h) :: else fi;
      if
      :: copy(c, h).standing == WIPED || disk == wiped_disk -> erase(c, h)
      :: else ->
         if :: disk == old_disk -> copy(c, h).disk_ballot = 0; copy(c, h).disk_digest = 0 :: else fi;
         copy(c, h).ballot = copy(c, h).disk_ballot; copy(c, h).digest = copy(c, h).disk_digest;
         if
         :: disk == old_disk || drops(NOMINEE_IS_SYNCED) -> copy(c, h).nominee_turn = 0; copy(c, h).nominee = 0
         :: else
         fi;
         copy(c, h).promised = 0; copy(c, h).sealed = 0; copy(c, h).latest_turn = 0;
         if :: keeps(RESTART_SEALS) -> copy(c, h).standing = RESTARTED :: else fi
      fi
    }
    for (c : 0 .. PROPOSERS - 1) { syncing[c] = without(syncing[c], h) }
    c = 0; h = 0
  }
}

mtype = { same_disk, old_disk, wiped_disk }

#define free_to_leave (draining & ~members[current] & ~pledged)

proctype world() {
  byte c, h, restarts, bad_disks, discards;
  do
  :: atomic { restarts < RESTARTS -> restarts++; pick(h, EVERYONE); restart(h, same_disk) }
  :: atomic {
       bad_disks < BAD_DISKS -> bad_disks++; pick(h, EVERYONE);
       if
       :: restart(h, old_disk)
       :: restart(h, wiped_disk)
       :: forgotten = forgotten | only(h); h = 0
       fi
     }
  :: atomic { size(draining) < DRAINS -> pick(h, EVERYONE); draining = draining | only(h); h = 0 }
  :: atomic { free_to_leave != 0 -> left = left | free_to_leave }
  :: atomic { /* An Install comes a second time. */
       bad_disks > 0 -> select (c : 1 .. DRIVERS);
       if
       :: pick(h, addressed[c]); if :: has(known, c) && c != current :: else -> install(c, h, installed[c]) fi
       :: addressed[c] == 0
       fi;
       c = 0; h = 0
     }
  :: atomic { /* Members::drop_superseded. A stale driver then takes the member for wiped. */
       discards < DISCARDS -> pick(c, known); pick(h, EVERYONE);
       if
       :: copy(c, h).standing != WIPED &&
          (c != current && generation[c] <= generation[current] || drops(DISCARD_ONLY_SUPERSEDED) && copy(c, h).sealed) ->
          discards++; erase(c, h)
       :: else
       fi;
       c = 0; h = 0
     }
  od
}

init {
  byte i;
  atomic {
    if :: members[0] = 7 :: members[0] = 3 fi;
    for (i : 0 .. HELPERS - 1) { copy(0, i).standing = has(members[0], i) }
    for (i : 0 .. PROPOSERS - 1) { run proposer(i) }
    for (i : 1 .. DRIVERS) { run driver(i) }
    run world()
  }
}
