/* The block's register in epochs.pml. */

inline learn(digest_, e) {
  promise(P2_right, (saved == 0 || saved == digest_) && (published == 0 || published == digest_));
  promise(P1_saved, number[e] >= newest_empty);
  saved = digest_
}

/* What a seal's answer adds to the driver's merge. */
inline read_vote(e, h) {
  if
  :: keeps(SEAL_SHOWS_UNSYNCED) && copy(e, h).ballot > highest -> highest = copy(e, h).ballot; value = copy(e, h).digest
  :: drops(SEAL_SHOWS_UNSYNCED) && copy(e, h).disk_ballot > highest ->
     highest = copy(e, h).disk_ballot; value = copy(e, h).disk_digest
  :: else
  fi
}

/* EarlyCopy::take. The copy is inert until it is nominated, so the model installs it with the rest. */
inline copy_early(e, h) {
  sources = sources | only(h); told[h] = copy(e, h).ballot;
  if :: copy(e, h).ballot > highest -> highest = copy(e, h).ballot; value = copy(e, h).digest; proofs = 0 :: else fi;
  proofs = proofs + (copy(e, h).ballot == highest && copy(e, h).disk_ballot == highest);
  if
  :: size(sources) == majority(e) ->
     if :: highest == DECIDED || proofs == majority(e) || drops(COPY_ONLY_CHOSEN) -> chosen = value; chosen_ballot = highest :: else fi;
     highest = 0; value = 0; proofs = 0
  :: else
  fi
}

/* Such a member tells the seal only what has changed, and the driver adds what it read and did not install. */
#define is_left_out(e, h) \
  (has(sources, h) && copy(e, h).standing == INTACT && \
   (copy(e, h).ballot == told[h] -> chosen != 0 || drops(UNPROVED_ARE_KEPT) : drops(SEAL_TELLS_CHANGES)))

inline forget_early() {
  for (h : 0 .. HELPERS - 1) { told[h] = 0 }
  h = 0; sources = 0; proofs = 0; chosen = 0; chosen_ballot = 0
}

/* EarlyCopy::rest_of. A new member that was given two digests could come back with either. */
inline add_chosen() {
  if
  :: chosen != 0 && (value == 0 || highest < chosen_ballot && keeps(LOSER_STAYS_OUT)) -> value = chosen
  :: else -> promise(P2_right, chosen == 0 || chosen == value)
  fi;
  forget_early()
}

#define BATCH (me == 0 -> 1 : 2)
#define BALLOT (keeps(UNIQUE_BALLOTS) -> BATCH : 1)
#define quorum(e) (drops(BOTH_OF_TWO_VOTE) -> (size(names[e]) + 1) / 2 : majority(e))

/* Proposer::try_once. Its Accept stays on the way for ever, as when another helper repeats a COMMIT. */
proctype proposer(byte me) {
  byte e, h, yes, highest, value = BATCH;
  do
  :: atomic {
       if :: yes == 0 -> pick(e, decided) :: else fi;
       if
       :: pick(h, names[e] & ~yes);
          if
          :: voting(e, h) && copy(e, h).promised <= BALLOT ->
             copy(e, h).promised = BALLOT;
             yes = yes | only(h);
             if :: copy(e, h).ballot > highest -> highest = copy(e, h).ballot; value = copy(e, h).digest :: else fi
          :: else
          fi
       :: names[e] == 0
       fi;
       h = 0;
       if
       :: yes != 0 && size(yes) == quorum(e) -> yes = 0; highest = 0;
          PROPOSERS < 3 || me == 0 || value == BATCH || drops(SHARED_BINDS_ITS_OWN); break
       :: yes == 0 -> e = 0
       :: else
       fi
     }
  od;
  do
  :: atomic { /* Acceptor::accept */
       (names[e] & ~yes & ~syncing[me]) != 0 -> pick(h, names[e] & ~yes & ~syncing[me]);
       if
       :: voting(e, h) &&
          (copy(e, h).ballot == DECIDED -> copy(e, h).digest == value : copy(e, h).promised <= BALLOT) ->
          if
          :: copy(e, h).ballot != DECIDED && copy(e, h).ballot != BALLOT ->
             copy(e, h).promised = BALLOT; copy(e, h).ballot = BALLOT; copy(e, h).digest = value
          :: else
          fi;
          syncing[me] = syncing[me] | only(h);
          if :: drops(SYNC_BEFORE_REPLY) && size(yes | syncing[me]) >= majority(e) -> learn(value, e) :: else fi
       :: else
       fi;
       h = 0
     }
  :: atomic { /* The vote is synced, and the proposer or a publisher hears of it. */
       syncing[me] != 0 -> pick(h, syncing[me]);
       syncing[me] = without(syncing[me], h);
       if
       :: holds(e, h) && copy(e, h).disk_ballot < BALLOT -> copy(e, h).disk_ballot = BALLOT; copy(e, h).disk_digest = value
       :: else
       fi;
       yes = yes | only(h);
       if :: size(yes) >= quorum(e) -> learn(value, e) :: else fi;
       h = 0
     }
  od
}
