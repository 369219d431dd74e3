/* One record's way into a store of two shards: hedged writes that end in any order, syncs that fail, a power loss, a
 * lost shard or helper, and an assembler that is told of packs or finds them. Follows src/helper/hold/pack_writer.cpp,
 * kept_copies.cpp and step_files.cpp. A failed sync stands too for a write that lands on another volume. */
#include "promises.pml"

#define FINDER_CONFIRMS 1
#define ASSEMBLER_CONFIRMS 2
#define WRITER_KEEPS_ITS_COPY 3
#define SHARD_ANSWERS 4
#define LOSER_STAYS 5
#define LOSER_TIDIES 6

#ifndef FILES
#define FILES 4
#endif
#define WRITER 0
#define PARTNER 1
#define NONE 255

/* Sets of files. One that is `writing` has a writer that has yet to learn its outcome. */
byte writing, visible, durable, on_second, of_partner, told;
byte named;
byte holders = 3, keeping, back, notices, dead; /* Sets of helpers. */
byte lost_shards;
byte manifest = NONE;
bit has_failed, was_let_go, was_shown;

#define ALL (only(FILES) - 1)
#define on_shards(set) (has(set, 0) * (ALL & ~on_second) | has(set, 1) * on_second)
#define reachable (visible & ~on_shards(lost_shards))
#define of_helper(h) (h == PARTNER -> of_partner : ALL & ~of_partner)

inline name_a_file() {
  f = named; named++;
  if :: !has(lost_shards, 1) -> on_second = on_second | only(f) :: !has(lost_shards, 0) fi
}

inline tidy() { visible = visible & only(manifest); durable = durable & visible }

proctype holder(byte h) {
  byte f, mine;
  do
  :: atomic { /* PackWriter::start, also while earlier writes are under way. */
       has(holders, h) && named < FILES - 1 -> name_a_file();
       writing = writing | only(f); mine = mine | only(f); f = 0
     }
  :: atomic { (mine & ~visible) != 0 -> pick(f, mine & ~visible); visible = visible | only(f); f = 0 }
  :: atomic { /* The writer's own sync. */
       (mine & reachable & ~durable) != 0 -> pick(f, mine & reachable & ~durable); durable = durable | only(f); f = 0
     }
  :: atomic { /* The write ends, or its writer has died. */
       mine != 0 -> pick(f, mine); mine = without(mine, f); writing = without(writing, f);
       if
       :: has(dead, h)
       :: !has(dead, h) && has(durable, f) && has(holders, h) ->
          told = told | only(f); of_partner = of_partner | h * only(f); notices = notices | only(1 - h);
          holders = without(holders, h); keeping = keeping | keeps(WRITER_KEEPS_ITS_COPY) * only(h);
          if :: manifest != NONE -> tidy() :: else fi
       :: else ->
          if :: drops(LOSER_STAYS) -> visible = without(visible, f); durable = without(durable, f) :: else fi;
          if :: manifest != NONE && !has(dead, h) && keeps(LOSER_TIDIES) -> tidy() :: else fi
       fi;
       f = 0
     }
  :: atomic { /* WriteBack::on_stored. A record that has been brought back heeds no notice. */
       has(holders & ~back, h) && has(notices, h) -> holders = without(holders, h)
     }
  :: atomic { /* find_safe, which serves only where room is short or the holder's disk fails. */
       has(holders, h) && (reachable & (keeps(FINDER_CONFIRMS) -> durable : ALL)) != 0 ->
       holders = without(holders, h); was_let_go = 1
     }
  :: atomic { /* An assembler calls its pack unfit. */
       has(keeping, h) && manifest == NONE && (told & of_helper(h) & ~reachable) != 0 ->
       told = told & ~of_helper(h); keeping = without(keeping, h); holders = holders | only(h); back = back | only(h)
     }
  :: atomic { /* The step is published. Or a drain, or the staging space is crowded. */
       has(keeping, h) -> keeping = without(keeping, h); was_let_go = was_let_go || manifest == NONE
     }
  od
}

active proctype assembler() {
  byte f, chosen;
again:
  atomic {
    if
    :: told != 0 -> pick(chosen, told)
    :: reachable != 0 -> pick(chosen, reachable); /* vouched_pack */
       if
       :: has(durable, chosen) || drops(ASSEMBLER_CONFIRMS)
       :: else -> if :: named < FILES :: else -> chosen = 0; goto again fi;
          name_a_file(); visible = visible | only(f); durable = durable | only(f); chosen = f; f = 0
       fi
    fi
  }
  atomic {
    if :: has(reachable, chosen) || drops(SHARD_ANSWERS) :: else -> chosen = 0; goto again fi;
    was_shown = has(reachable, chosen)
  }
  atomic { manifest = chosen; promise(P1_saved, was_shown) }
  atomic { tidy() }
  false
}

active proctype world() {
  byte i;
  do
  :: atomic { !has_failed -> has_failed = 1; pick(i, 3); lost_shards = only(i); i = 0 }
  :: atomic {
       !has_failed -> has_failed = 1; pick(i, 3); dead = only(i);
       holders = without(holders, i); keeping = without(keeping, i); told = told & ~of_helper(i); i = 0
     }
  :: atomic { (visible & ~durable & ~writing) != 0 -> visible = visible & (durable | writing) } /* A power loss. */
  od
}

active proctype watcher() {
  if
  :: atomic {
       manifest == NONE && (holders | keeping) == 0 && (reachable & durable) == 0 && !(was_let_go && lost_shards != 0) ->
       promise(P1_saved, false)
     }
  :: atomic { manifest != NONE && !has(durable, manifest) -> promise(P1_saved, false) }
  :: atomic { timeout -> promise(no_garbage, manifest == NONE || dead != 0 || visible == only(manifest)) }
  fi
}

init { atomic { run holder(WRITER); run holder(PARTNER) } }
