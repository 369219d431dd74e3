/* etcd is emptied or restored, to any backup and more than once, while the store may take no record for as long
   as it likes. Helpers come back in any order, and dropped copies come back from their disks. One block. A
   ledger's members count as one, and the old members hear of a swap at once. */
#include "promises.pml"

#ifndef GENERATIONS
#define GENERATIONS 4
#endif
#ifndef RESTORES
#define RESTORES 2
#endif

#define DISCARD_NEEDS_PROOF 1 /* An entry that is absent or merely another is none. */
#define DRAIN_LOOKS_AT_DISK 2
#define RECORD_BEFORE_VOTES 3
#define RESUME_READS_RECORD 4
#define RESTARTED_ASK_STORE 5
#define OLD_MEMBERS_TELL 6

#define ABSENT 0
#define PARKED 1
#define LIVE 2

typedef Entry { byte state, generation; bit unrecorded };
#define copy(to, from) to.state = from.state; to.generation = from.generation; to.unrecorded = from.unrecorded
#define set(s, g, u) entry.state = s; entry.generation = g; entry.unrecorded = u

typedef Members { bit held, vote, won, intact, up, gone, moved_on };

Entry entry, backup[2];
Members members[GENERATIONS + 1];
byte record, snapshot, last, restores, g, i; /* `last` is the newest generation that there has been. */
bit snapshot_vote, saved;

#define newest (record > snapshot -> record : snapshot)
#define named(g) (entry.state == LIVE && entry.generation == g)
#define proved(g) (entry.generation > g || newest > g)
#define keeps_block (!saved || (last == snapshot -> snapshot_vote : members[last].held && members[last].vote))

inline install(at, has_vote) {
  members[at].held = 1; members[at].vote = has_vote; members[at].intact = 1; members[at].up = 1;
  members[at].won = 0; members[at].gone = 0; members[at].moved_on = 0; last = at
}

inline correct() { set((record > snapshot -> LIVE : PARKED), newest, 0) }

active proctype pool() {
  do
  :: atomic {
       g = entry.generation;
       if
       :: entry.state == ABSENT -> set(PARKED, snapshot, 0)
       :: entry.state == PARKED -> set(ABSENT, 0, 0)
       :: entry.state == PARKED && record > snapshot && keeps(RESUME_READS_RECORD) -> correct()
       :: entry.state == PARKED && (record <= snapshot || drops(RESUME_READS_RECORD)) && snapshot < GENERATIONS ->
          install(snapshot + 1, snapshot_vote); set(LIVE, snapshot + 1, keeps(RECORD_BEFORE_VOTES))
       :: entry.unrecorded -> record = (g > record -> g : record); entry.unrecorded = 0
       :: entry.state == LIVE && !entry.unrecorded && members[g].up && members[g].held ->
          members[g].won = 1;
          if :: members[g].intact -> members[g].vote = 1; saved = 1 :: skip fi
       :: entry.state == LIVE && !entry.unrecorded && !members[g].intact && newest > g -> correct()
       :: entry.state == LIVE && !entry.unrecorded && g < GENERATIONS && members[g].up && members[g].held &&
          (members[g].intact || newest <= g || drops(RESTARTED_ASK_STORE)) &&
          (!members[g].moved_on || newest > g || drops(OLD_MEMBERS_TELL)) -> /* A handover. */
          members[g].intact = 0; members[g].moved_on = 1;
          if
          :: install(g + 1, members[g].vote); set(LIVE, g + 1, 0)
          :: snapshot = g + 1; snapshot_vote = members[g].vote; last = g + 1; set(PARKED, g + 1, 0)
          fi
       :: select(g : 1 .. GENERATIONS); /* What any generation's members may do. */
          if
          :: !members[g].up && !members[g].gone -> members[g].up = 1
          :: members[g].up && members[g].held && members[g].won && g > record && g >= snapshot -> record = g
          :: members[g].up && members[g].moved_on && g + 1 > newest -> record = g + 1
          :: members[g].up && members[g].held && g == record && g > snapshot && entry.generation < g -> correct()
          :: members[g].up && members[g].held && !named(g) && (proved(g) || drops(DISCARD_NEEDS_PROOF)) ->
             members[g].held = 0
          :: members[g].up && !named(g) && (!members[g].held || drops(DRAIN_LOOKS_AT_DISK)) ->
             members[g].held = 0; members[g].up = 0; members[g].gone = 1
          :: !members[g].up && !members[g].gone && members[g].moved_on -> members[g].held = 1
          :: else
          fi
       :: copy(backup[0], entry)
       :: copy(backup[1], entry)
       :: restores < RESTORES ->
          restores++;
          if :: copy(entry, backup[0]) :: copy(entry, backup[1]) :: set(ABSENT, 0, 0) fi;
          for (i : 1 .. GENERATIONS) { members[i].intact = 0; members[i].up = 0 }
       fi;
       g = 0; i = 0;
       promise(P1_saved, keeps_block)
     }
  od
}
