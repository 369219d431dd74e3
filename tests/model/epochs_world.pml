/* The faults of epochs.pml, and what members do by themselves. */

mtype = { same_disk, old_disk, wiped_disk }

/* Entries that were released may be back after a restart, and only some of them. A bad disk can bring back the number of a
 * folder that has drained, with its copy or from before that was installed. */
inline restart(h, disk, revived) {
  d_step {
    for (e : 0 .. EPOCHS - 1) {
      if
      :: copy(e, h).standing == FORMER && disk != wiped_disk -> blank(e, h, (disk == old_disk -> RESTARTED : FORMER))
      :: disk == wiped_disk || copy(e, h).standing == NONE -> blank(e, h, NONE)
      :: disk != wiped_disk && copy(e, h).standing == DROPPED -> blank(e, h, (revived -> RESTARTED : NONE))
      :: disk == old_disk && (holds(e, h) || copy(e, h).standing == RETIRED) -> blank(e, h, RESTARTED)
      :: disk == old_disk && copy(e, h).standing == BLANK -> blank(e, h, NONE)
      :: else ->
         copy(e, h).ballot = copy(e, h).disk_ballot; copy(e, h).digest = copy(e, h).disk_digest;
         copy(e, h).promised = 0;
         if :: drops(ACCEPT_IS_SYNCED) -> copy(e, h).accepted_round = 0; copy(e, h).accepted = 0 :: else fi;
         copy(e, h).round = copy(e, h).accepted_round;
         if :: keeps(RESTART_SEALS) && copy(e, h).standing == INTACT -> copy(e, h).standing = RESTARTED :: else fi
      fi;
      promisers[e] = without(promisers[e], h)
    }
    for (e : 0 .. PROPOSERS - 1) { syncing[e] = without(syncing[e], h) }
    e = 0; h = 0
  }
}

/* Looks at the copies of one epoch, on the helpers that are still there. */
inline survey(e) {
  intact = 0; holders = 0; carriers = 0; retired = 0;
  for (i : 0 .. HELPERS - 1) {
    if
    :: !has(left | forgotten, i) ->
       holders = holders | holds(e, i) << i; intact = intact | (copy(e, i).standing == INTACT) << i;
       carriers = carriers + copy(e, i).carries; retired = retired + (copy(e, i).standing == RETIRED)
    :: else
    fi
  }
  i = 0
}

inline end_survey() { intact = 0; holders = 0; carriers = 0; retired = 0; e = 0; h = 0 }

inline retire(e, set) {
  for (i : 0 .. HELPERS - 1) {
    if :: has(set, i) && holds(e, i) -> blank(e, i, RETIRED) :: else fi
  }
  i = 0
}

#define awaits_outcome(e) (holds(e, h) && !has_lost(e) && next[e] == 0 && (has(decided, e) || keeps(DRAINER_AWAITS_OUTCOME)))
#define is_stored(e) (next[e] != 0 && stored > number[e])

/* A drainer goes once each of its copies has an outcome. The store has the links, or else a quorum of successors
 * have synced them. In the first case it leaves a mark there. Its folder may then be deleted. */
inline leave(h) {
  d_step {
    may = 1;
    for (e : 0 .. EPOCHS - 1) {
      survey(next[e]);
      may = may && !awaits_outcome(e) &&
            (next[e] == 0 || is_stored(e) || !has(names[e], h) || size(holders) >= majority(next[e]) || drops(DRAINER_TELLS_SUCCESSORS))
    }
    carriers = 0; retired = may; /* Whether it leaves a mark. */
    for (e : 0 .. EPOCHS - 1) {
      retired = retired && (!has(names[e], h) || next[e] == 0 || is_stored(e) || drops(MARK_NEEDS_STORED_LINKS))
    }
    for (e : 0 .. EPOCHS - 1) {
      marked[e] = marked[e] | (names[e] & (retired << h));
      if
      :: may && has(names[e], h) && next[e] != 0 ->
         retire(e, only(h));
         for (i : 0 .. HELPERS - 1) {
           if
           :: !is_stored(e) && keeps(DRAINER_TELLS_SUCCESSORS) && holds(next[e], i) && carriers < majority(next[e]) ->
              copy(next[e], i).carries = 1; carriers++
           :: else
           fi
         }
         carriers = 0
      :: else
      fi
    }
    if :: may -> left = left | only(h); drains++ :: else fi;
    may = 0; i = 0; end_survey()
  }
}

/* If the faults ended now, with etcd empty, a driver would get from the links that are written down to the newest
 * epoch, and could seal that. The operator forgets a helper that lost its disk and left. */
inline check_way_on() {
  d_step {
    h = stored;
    for (e : 0 .. EPOCHS - 1) {
      survey(e);
      if :: number[e] + (retired > 0) > h && carriers + retired > 0 -> h = number[e] + (retired > 0) :: else fi
    }
    for (e : 0 .. EPOCHS - 1) {
      survey(e);
      promise(not_stuck, !has(decided, e) || number[e] < h || names[e] == 0 || size(intact) >= majority(e) ||
                         (names[e] & left & ~spoiled) == 0 && size(names[e] & ~holders) <= borne(e) && holders != 0)
    }
    end_survey()
  }
}

proctype world() {
  byte e, h, i, restarts, bad_disks, drains, unlistings, discards, intact, holders, carriers, retired;
  bit may;
  do
  :: atomic {
       STORE && stored < number[head] -> pick(e, decided);
       if
       :: number[e] > stored ->
          stored = number[e];
          for (i : 0 .. EPOCHS - 1) { keyed = keyed | (next[i] == e && names[i] != 0 && is_bare(i)) << e }
          i = 0
       :: else
       fi;
       e = 0
     }
  :: atomic { STORE && COMPLETE && published == 0 && saved != 0 -> published = saved }
  :: atomic {
       restarts < RESTARTS -> restarts++; pick(h, EVERYONE & ~left);
       if :: restart(h, same_disk, 0) :: discards > 0 -> restart(h, same_disk, 1) fi
     }
  :: atomic {
       bad_disks < BAD_DISKS -> bad_disks++; pick(h, EVERYONE); spoiled = spoiled | (DRAINS > 0) << h;
       if
       :: restart(h, old_disk, 1)
       :: restart(h, wiped_disk, 0)
       :: forgotten = forgotten | only(h); h = 0
       fi
     }
  :: atomic { unlistings < UNLISTINGS -> unlistings++; pick(h, EVERYONE); unlisted = unlisted | only(h); h = 0 }
  :: atomic { /* It notices, and joins again. */
       unlisted != 0 -> pick(h, unlisted); unlisted = without(unlisted, h);
       for (e : 0 .. EPOCHS - 1) {
         if :: copy(e, h).standing == INTACT && keeps(UNLISTED_DISTRUSTS) -> copy(e, h).standing = RESTARTED :: else fi;
         if :: keeps(DISTRUST_ENDS_PROMISES) -> promisers[e] = without(promisers[e], h) :: else fi
       }
       e = 0; h = 0
     }
  :: atomic { drains < DRAINS -> pick(h, EVERYONE & ~left); leave(h) }
  :: atomic { /* A helper that has drained starts again, with or without its folder, and with another number. */
       left != 0 && restarts < RESTARTS -> restarts++; pick(h, left); left = without(left, h); i = h;
       if :: restart(h, same_disk, 0) :: restart(h, wiped_disk, 0) fi;
       for (e : 0 .. EPOCHS - 1) {
         if
         :: has(names[e], i) && copy(e, i).standing == NONE && keeps(NEW_FOLDER_IS_NO_MEMBER) -> copy(e, i).standing = FORMER
         :: else
         fi
       }
       e = 0; i = 0
     }
  :: atomic { /* A copy goes. The tombstone that it was until then could only turn a driver away. */
       discards < DISCARDS -> pick(e, only(EPOCHS) - 1); pick(h, EVERYONE & ~left);
       if
       :: (holds(e, h) || copy(e, h).standing == RETIRED) &&
          (has_lost(e) || drops(ABSENCE_PROVES_NOTHING) || next[e] != 0 && drops(KEEP_UNTIL_STORED) ||
           is_stored(e)) ->
          if :: is_stored(e) && keeps(KEEP_UNTIL_FELLOWS_KNOW) -> retire(e, EVERYONE & ~(left | forgotten | unlisted)) :: else fi;
          discards++; blank(e, h, DROPPED)
       :: else
       fi;
       e = 0; h = 0
     }
  :: atomic { /* An install comes a second time. */
       drops(INSTALL_TO_INCARNATION) || drops(NO_INSTALL_AFTER_DROP) -> pick(e, decided); pick(h, names[e]);
       if :: copy(e, h).standing == (drops(NO_INSTALL_AFTER_DROP) -> DROPPED : NONE) -> install(e, h) :: else fi;
       e = 0; h = 0
     }
  :: atomic { RESTARTS + BAD_DISKS + DRAINS + DISCARDS > 0 -> check_way_on() }
  od
}
