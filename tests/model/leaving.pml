/* A run's life between etcd and the store: its ledger is parked, its entry is removed and made again by helpers
   that act on old readings, it is closed, and etcd may go back to a backup. One block. A ledger's members count
   as one, and a handover from members is one step: ledger.pml has the inside of both. */
#include "promises.pml"

#ifndef HELPERS
#define HELPERS 2
#endif
#ifndef WRITES /* To etcd. */
#define WRITES 10
#endif
#ifndef RESTORES
#define RESTORES 0
#endif

#define RESUME_READS_NEWEST 1  /* Not the snapshot that the entry names. */
#define RESUME_READS_CLOSED 2
#define LEAVE_ONLY_SETTLED 3
#define LEAVE_IS_CONDITIONAL 4
#define RECORD_SUCCESSOR 5

#define ABSENT 0
#define PARKED 1
#define LIVE 2

typedef Entry { byte state, generation, revision; bit closed, unsettled };
#define copy(to, from) to.state = from.state; to.generation = from.generation; to.revision = from.revision; \
                       to.closed = from.closed; to.unsettled = from.unsettled
#define unchanged (entry.revision == seen.revision)
#define write writes++; entry.revision = writes

Entry entry, backup;
byte writes, restores;
bit members[WRITES + 1], snapshot[WRITES + 1]; /* Whether that generation has the block's vote. */
byte newest_snapshot, last_recorded;
bit saved, was_closed, closed_in_store, stays_closed = 1;
bit excused; /* The vote was cast after a snapshot that is newer than the backup, or the backup has no ledger. */
bit restarting[HELPERS];

active [HELPERS] proctype helper() {
  Entry seen;
  byte generation;
  bit vote;
idle:
  atomic { restarting[_pid] = 0; writes < WRITES; copy(seen, entry); generation = 0; vote = 0 }
  if
  :: seen.state == ABSENT -> /* Brings the run back. */
     atomic { generation = newest_snapshot; seen.closed = closed_in_store }
     atomic {
       if
       :: !restarting[_pid] && entry.state == ABSENT && writes < WRITES ->
          entry.state = PARKED; entry.generation = generation; entry.closed = seen.closed; write
       :: else
       fi
     }
  :: seen.state == PARKED && !seen.closed -> /* Resumes it, or finds it closed. */
     seen.closed = closed_in_store && keeps(RESUME_READS_CLOSED);
     atomic {
       generation = (keeps(RESUME_READS_NEWEST) -> newest_snapshot : seen.generation);
       vote = snapshot[generation]
     }
     atomic {
       if
       :: !restarting[_pid] && unchanged && writes < WRITES ->
          if
          :: seen.closed -> entry.closed = 1; entry.generation = generation
          :: else ->
             entry.state = LIVE; entry.generation = generation + 1; entry.unsettled = 0;
             members[entry.generation] = vote; last_recorded = entry.generation;
             promise(stays_closed, !was_closed);
             promise(P1_saved, vote || !saved || excused)
          fi;
          write
       :: else
       fi
     }
  :: seen.state == PARKED && seen.unsettled -> /* Settles it. */
     atomic { if :: seen.closed && !restarting[_pid] -> closed_in_store = 1; was_closed = 1 :: else fi }
     atomic { if :: !restarting[_pid] && unchanged && writes < WRITES -> entry.unsettled = 0; write :: else fi }
  :: seen.state == PARKED && (!seen.unsettled || drops(LEAVE_ONLY_SETTLED)) -> /* Removes it. */
     atomic {
       if
       :: !restarting[_pid] && (unchanged || drops(LEAVE_IS_CONDITIONAL)) && writes < WRITES ->
          promise(stays_closed, !entry.closed || closed_in_store);
          promise(P1_saved, snapshot[newest_snapshot] || !saved || excused);
          entry.state = ABSENT; entry.generation = 0; entry.closed = 0; entry.unsettled = 0; write
       :: else
       fi
     }
  :: atomic { seen.state != ABSENT && !seen.closed && unchanged && !restarting[_pid] && writes < WRITES ->
       entry.closed = 1; entry.unsettled = (entry.state == PARKED); write
     }
  :: atomic { seen.state == LIVE && unchanged && !restarting[_pid] && writes < WRITES ->
       generation = entry.generation;
       if
       :: keeps(RECORD_SUCCESSOR) && (last_recorded > generation || closed_in_store) -> /* Corrects the entry. */
          entry.closed = entry.closed | closed_in_store; entry.generation = last_recorded;
          entry.state = (last_recorded == newest_snapshot -> PARKED : LIVE);
          entry.unsettled = (entry.state == PARKED)
       :: else ->
          promise(P1_saved, members[generation] || !saved || excused);
          if
          :: !entry.closed -> members[generation + 1] = members[generation]
          :: snapshot[generation + 1] = members[generation]; newest_snapshot = generation + 1;
             entry.state = PARKED; entry.unsettled = 1
          fi;
          entry.generation++; last_recorded = entry.generation
       fi;
       write
     }
  :: skip
  fi;
  goto idle
}

active proctype world() {
  byte i;
  do
  :: atomic { /* Members that have restarted, or handed the ledger on, do not vote. */
       entry.state == LIVE && !entry.closed && (restores == 0 || entry.revision != backup.revision) && !saved ->
       members[entry.generation] = 1; saved = 1
     }
  :: atomic { restores < RESTORES && backup.revision == 0 -> copy(backup, entry) }
  :: atomic { restores < RESTORES && backup.revision != 0 ->
       restores++;
       excused = saved && !snapshot[newest_snapshot] &&
                 (backup.state != LIVE || newest_snapshot > backup.generation);
       copy(entry, backup);
       for (i : 0 .. HELPERS - 1) { restarting[i] = 1 }
       i = 0
     }
  od
}
