/* Several steps of one block each: members publish them in order, drop their registers and journal entries, and
 * hand over or park what is left. Follows Member, Publisher and merge_states. Votes are synced at once and
 * handovers do not race, since epochs.pml has both. */
#include "promises.pml"

#define RELEASE_BEHIND_FLOOR 1
#define FLOOR_AFTER_DURABLE 2
#define PUBLISH_OLDEST 3
#define SNAPSHOT_KEEPS_FLOOR 4
#define NO_VOTE_BELOW_FLOOR 5
#define FORGETTING_READS_STORE 6

#ifndef STEPS /* Up to 4. */
#define STEPS 2
#endif
#ifndef HANDOVERS
#define HANDOVERS 2
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#ifndef STORE_CRASHES
#define STORE_CRASHES 1
#endif
#ifndef ASSEMBLERS
#define ASSEMBLERS 1
#endif

#define ALL_STEPS (only(STEPS) - 1)
#define below(floor) (only(floor) - 1)

/* Sets of steps, and floors: counts of published steps. */
byte votes[MEMBER_COUNT], floor[MEMBER_COUNT];
byte disk_votes[MEMBER_COUNT], disk_floor[MEMBER_COUNT];
byte refilled[MEMBER_COUNT];     /* Votes cast in a register that the member had dropped. */
byte restarted;
byte parked_votes, parked_floor; /* The snapshot in the store. */
bit parked;
byte saved;                      /* Acknowledged. */
byte visible, durable;           /* Manifests. */
byte creating[ASSEMBLERS];       /* The manifest that an assembler has seen, and not yet synced. */
byte news;                       /* Floors that have been announced, less 1. They may arrive at any time. */
byte handovers;

#define members_with(sets, s) \
  (has(sets[0], s) + has(sets[1], s) + has(sets[2], s) + \
   (FAILURES - 1) * (has(sets[MEMBER_COUNT - 2], s) + has(sets[MEMBER_COUNT - 1], s)))
#define voters(s) members_with(votes, s)

/* Member::write and Member::track: every entry carries the floor. */
inline sync(m) { disk_floor[m] = floor[m]; disk_votes[m] = votes[m] }

/* Member::advance */
inline advance(m, to) {
  if
  :: to > floor[m] ->
     floor[m] = to; votes[m] = votes[m] & ~below(to);
     if :: drops(RELEASE_BEHIND_FLOOR) -> disk_votes[m] = disk_votes[m] & ~below(to) :: else fi
  :: else
  fi
}

proctype member(byte m) {
  byte s;
  do
  :: atomic { /* Acceptor::accept */
       !parked && !has(restarted, m) -> pick(s, ALL_STEPS);
       if
       :: !has(votes[m], s) && (s >= floor[m] || drops(NO_VOTE_BELOW_FLOOR)) ->
          votes[m] = votes[m] | only(s); sync(m);
          if :: s < floor[m] -> refilled[m] = refilled[m] | only(s) :: else fi;
          /* A majority that has dropped the register could agree on another digest. */
          promise(P2_right, members_with(refilled, s) < MAJORITY);
          if :: voters(s) >= MAJORITY -> saved = saved | only(s) :: else fi
       :: else
       fi;
       s = 0
     }
  :: atomic { !parked && news != 0 -> pick(s, news); advance(m, s + 1); s = 0 }
  :: atomic { disk_floor[m] < floor[m] -> sync(m) }
  od
}

/* Publisher::try_step, and then Assembler::publish. It carries on through handovers. */
proctype assembler(byte me) {
  byte m, s;
again:
  atomic {
    !parked -> pick(m, MEMBERS);
    if :: s = floor[m] :: drops(PUBLISH_OLDEST) -> pick(s, ALL_STEPS) fi;
    if :: has(restarted, m) || s == STEPS || voters(s) < MAJORITY -> m = 0; s = 0; goto again :: else -> m = 0 fi
  }
  atomic { /* Creates the manifest, or finds it. */
    promise(P3_ordered, (below(s) & ~durable) == 0);
    visible = visible | only(s); creating[me] = only(s);
    if :: drops(FLOOR_AFTER_DURABLE) -> news = news | only(s) :: else fi
  }
  atomic { /* Syncs the folder and announces, unless the store has crashed meanwhile or the helper dies. */
    if
    :: creating[me] != 0 -> durable = visible; news = news | only(s)
    :: skip
    fi;
    creating[me] = 0; s = 0; goto again
  }
}

/* Handover::attempt. `heard` are the members that answer with their disks. */
proctype driver() {
  byte m, heard, lost, new_votes, new_floor;
  do
  :: atomic {
       handovers < HANDOVERS -> handovers++;
       if
       :: parked -> new_votes = parked_votes; new_floor = parked_floor
       :: else ->
          select (heard : 0 .. MEMBERS); /* The others are silent, wiped or forgotten. */
          lost = size(heard) < MAJORITY;
          for (m : 0 .. MEMBER_COUNT - 1) {
            if
            :: has(heard, m) -> new_votes = new_votes | votes[m];
               new_floor = (floor[m] > new_floor -> floor[m] : new_floor)
            :: else
            fi
          }
          if
          :: lost && keeps(FORGETTING_READS_STORE) -> durable = visible; new_floor = size(visible)
          :: else
          fi;
          new_votes = new_votes & ~below(new_floor);
          if :: drops(SNAPSHOT_KEEPS_FLOOR) -> new_floor = 0 :: else fi
       fi;
       /* Forgetting a majority may lose unpublished blocks, which ranks can send again. */
       if :: lost -> saved = saved & (new_votes | visible) :: else fi;
       promise(P1_saved, (saved & ~new_votes & ~below(new_floor)) == 0);
       promise(P5_elastic, (below(new_floor) & ~durable) == 0);
       parked_votes = 0; parked_floor = 0; restarted = 0;
       if
       :: !parked -> parked = 1; parked_votes = new_votes; parked_floor = new_floor; new_votes = 0; new_floor = 0
       :: parked = 0
       fi;
       for (m : 0 .. MEMBER_COUNT - 1) { votes[m] = new_votes; floor[m] = new_floor; sync(m) }
       m = 0; heard = 0; lost = 0; new_votes = 0; new_floor = 0
     }
  od
}

proctype world() {
  byte m, restarts, crashes;
  do
  :: atomic {
       !parked && restarts < RESTARTS -> restarts++; pick(m, MEMBERS);
       restarted = restarted | only(m); votes[m] = disk_votes[m]; floor[m] = disk_floor[m]; m = 0
     }
  :: atomic { /* The store's machine loses power. */
       crashes < STORE_CRASHES -> crashes++; visible = durable;
       for (m : 0 .. ASSEMBLERS - 1) { creating[m] = 0 }
       m = 0
     }
  od
}

init {
  byte i;
  atomic {
    for (i : 0 .. MEMBER_COUNT - 1) { run member(i) }
    for (i : 0 .. ASSEMBLERS - 1) { run assembler(i) }
    run driver();
    run world()
  }
}
