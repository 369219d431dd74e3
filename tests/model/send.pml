/* Ranks send one block, retry it with the same or other bytes, and give up at any moment, while the uplinks and
 * helpers that they left carry on. An uplink may die, or be paused for any time. A rank may commit with any ballot,
 * as a late STAGED or a dishonest client would. Follows Session::send, Uplink, Intake, Signer, CommitDesk and Proposer,
 * over one configuration. epochs.pml has the syncs and handovers. */
#include "promises.pml"

#define ONLY_COMMIT_SAVES 1
#define NO_COMMIT_AFTER_BUSY 2
#define NO_BUSY_AFTER_COMMIT 3
#define PREPARE_NEEDS_RECEIPTS 4
#define ADOPT_EARLIER_VOTE 5
#define FINISH_BEFORE_CONFLICT 6
#define SAVED_ONLY_IF_OWN 7
#define FINISHER_HAS_NO_VALUE 8
#define RECEIPT_AFTER_SYNC 9
#define RECEIPTS_OF_TWO_DISKS 10
#define COMMIT_NEEDS_SIGNATURE 11
#define SIGNATURE_NAMES_DIGEST 12
#define UPLINK_NEVER_COMMITS 13

#ifndef RANKS
#define RANKS 1
#endif
#ifndef ATTEMPTS /* Of all ranks together, up to 4. */
#define ATTEMPTS 2
#endif
#ifndef BALLOTS /* Up to 4. */
#define BALLOTS 3
#endif
#ifndef UPLINK_LOSSES
#define UPLINK_LOSSES 1
#endif
#ifndef HELPERS_PER_COMMIT
#define HELPERS_PER_COMMIT 2
#endif

byte promised[MEMBER_COUNT];
byte vote[MEMBER_COUNT];      /* Ballots count from 1. */
byte value[MEMBER_COUNT];     /* The digest of each member's vote, 1 or 2. */
byte bound[BALLOTS + 1];      /* The digest that each ballot's proposer chose. */
byte yes[2 * BALLOTS];        /* The members that have accepted each ballot with each digest. */
byte accepting[3];            /* By digest: ballots whose Accept is on the way, for ever, less 1. */
byte signed_ballots;          /* Ballots that a proposer has given out as STAGED, less 1. */
byte saved;                   /* The digest that a quorum has accepted. */
byte disks[3];                /* By digest: how many have synced its record, and given a receipt. */
byte wanted[RANKS];           /* Digests that a rank has offered and has not been refused since. */
byte attempts, uplink_losses;

/* An attempt, as its uplinks and helpers see it. */
byte digest[ATTEMPTS];
byte staged[ATTEMPTS];         /* The ballot that its uplink has had prepared. */
bit committed[ATTEMPTS];
byte commit_ballots[ATTEMPTS]; /* Ballots under which helpers have proposed its COMMIT, less 1. */

#define yes_to(ballot, d) yes[2 * (ballot) + (d) - 3]
#define chosen(ballot, d) (size(yes_to(ballot, d)) >= MAJORITY)
#define anyone_wants(d) has(wanted[0] | wanted[RANKS - 1], d)

/* Signer::holders_of. A sender can ask one disk for two receipts. */
#define receipts(d) (disks[d] + drops(RECEIPT_AFTER_SYNC) + (drops(RECEIPTS_OF_TWO_DISKS) && disks[d] > 0))
#define shows_its_copies(d) (receipts(d) >= COPIES || drops(PREPARE_NEEDS_RECEIPTS))
/* Signer::is_genuine */
#define is_genuine(ballot, d) \
  (drops(COMMIT_NEEDS_SIGNATURE) || has(signed_ballots, ballot - 1) && (bound[ballot] == d || drops(SIGNATURE_NAMES_DIGEST)))

/* Phase 1 with any majority and any unused ballot. Leaves `ballot` 0 if it fails or finds nothing to propose. */
inline prepare(own) {
  select (ballot : 1 .. BALLOTS);
  for (m : 0 .. MEMBER_COUNT - 1) { a = a | (promised[m] < ballot) << m }
  if
  :: bound[ballot] == 0 && size(a) >= MAJORITY ->
     pick_some(asked, a, MAJORITY, m); a = 0;
     for (m : 0 .. MEMBER_COUNT - 1) {
       if :: has(asked, m) -> promised[m] = ballot :: else fi;
       if :: has(asked, m) && vote[m] >= b -> b = vote[m]; a = value[m] :: else fi
     }
     bound[ballot] = (a != 0 && (keeps(ADOPT_EARLIER_VOTE) || own == 0) -> a : own);
     if :: bound[ballot] == 0 -> bound[ballot] = 3; ballot = 0 :: else fi
  :: else -> ballot = 0
  fi;
  a = 0; b = 0; m = 0; asked = 0
}

#define propose(ballot, d) accepting[d] = accepting[d] | only(ballot - 1)

proctype members() {
  byte ballot, d, m;
  do
  :: atomic {
       if :: accepting[1] != 0 -> d = 1 :: accepting[2] != 0 -> d = 2 fi;
       pick(ballot, accepting[d]); ballot++; pick(m, MEMBERS);
       if
       :: promised[m] <= ballot ->
          promised[m] = ballot; vote[m] = ballot; value[m] = d; yes_to(ballot, d) = yes_to(ballot, d) | only(m);
          if
          :: chosen(ballot, d) ->
             promise(P1_saved, disks[d] == COPIES);
             promise(P2_right, saved == 0 || saved == d);
             saved = d;
             promise(P4_refused, anyone_wants(saved))
          :: else
          fi
       :: else
       fi;
       ballot = 0; d = 0; m = 0
     }
  od
}

/* Whatever uplinks and helpers do for attempt `t`, however long ago its rank gave up. */
proctype pool(byte t) {
  byte ballot, a, b, m, asked;
  do
  :: atomic { digest[t] != 0 && disks[digest[t]] < COPIES -> disks[digest[t]]++ }
  :: atomic { /* PrepareBlocks. Another digest's vote is driven to a decision. */
       digest[t] != 0 && staged[t] == 0 && shows_its_copies(digest[t]) -> prepare(digest[t]);
       staged[t] = ballot;
       if
       :: ballot != 0 && (bound[ballot] != digest[t] || drops(ONLY_COMMIT_SAVES)) -> propose(ballot, bound[ballot])
       :: ballot != 0 && bound[ballot] == digest[t] -> signed_ballots = signed_ballots | only(ballot - 1)
       :: ballot == 0
       fi;
       ballot = 0
     }
  :: atomic { /* The uplink dies or is paused, and another stages the block again. The first STAGED stays good. */
       staged[t] != 0 && !committed[t] && uplink_losses < UPLINK_LOSSES -> uplink_losses++;
       if :: drops(UPLINK_NEVER_COMMITS) -> propose(staged[t], bound[staged[t]]) :: else fi;
       staged[t] = 0
     }
  :: atomic { /* CommitBlocks, through any uplink and helper, after a rival has outbid the signed ballot. */
       committed[t] && size(commit_ballots[t]) <= HELPERS_PER_COMMIT -> prepare(digest[t]);
       if
       :: ballot != 0 -> propose(ballot, bound[ballot]); commit_ballots[t] = commit_ballots[t] | only(ballot - 1)
       :: else
       fi;
       ballot = 0
     }
  od
}

/* Publisher::finish_votes */
proctype assembler() {
  byte ballot, a, b, m, asked;
  atomic {
    vote[0] + vote[1] + vote[2] + vote[MEMBER_COUNT - 2] + vote[MEMBER_COUNT - 1] > 0 || drops(FINISHER_HAS_NO_VALUE) ->
    prepare(drops(FINISHER_HAS_NO_VALUE) * (disks[1] == COPIES));
    if :: ballot != 0 -> propose(ballot, bound[ballot]) :: else fi;
    ballot = 0
  }
  false
}

/* History::without_verdict: BUSY, or IN_DOUBT once the rank has committed the block. */
inline give_up() {
  if
  :: !has_committed || drops(NO_BUSY_AFTER_COMMIT) ->
     wanted[me] = without(wanted[me], digest[t]);
     promise(P4_refused, saved != digest[t] || anyone_wants(saved))
  :: else
  fi
}

/* With any ballot that a helper takes for the attempt's digest. */
#define may_commit(ballot) (ballot <= BALLOTS && is_genuine(ballot, digest[t]))
inline commit() {
  if
  :: may_commit(1) -> ballot = 1
  :: may_commit(2) -> ballot = 2
  :: may_commit(3) -> ballot = 3
  :: may_commit(4) -> ballot = 4
  fi;
  has_committed = 1; committed[t] = 1; commit_ballots[t] = only(ballot - 1); propose(ballot, digest[t]);
  ballot = 0
}

proctype rank(byte me) {
  byte t, ballot;
  bit has_committed;
offer:
  atomic {
    attempts < ATTEMPTS -> t = attempts; attempts++;
    if :: digest[t] = 1 :: t > 0 -> digest[t] = 2 fi;
    wanted[me] = wanted[me] | only(digest[t])
  }
  if
  :: atomic {
       give_up();
       if :: drops(NO_COMMIT_AFTER_BUSY) && may_commit(1) -> commit() :: else fi;
       t = 0; goto offer
     }
  :: atomic { /* CONFLICT */
       staged[t] != 0 && bound[staged[t]] != digest[t] &&
       (chosen(staged[t], bound[staged[t]]) || drops(FINISH_BEFORE_CONFLICT)) ->
       promise(P1_saved, saved != 0 && saved != digest[t]);
       t = 0; goto offer
     }
  :: atomic { commit() }
  fi;
  atomic {
    if
    :: give_up()
    :: pick(ballot, commit_ballots[t]); ballot++;
       if
       :: chosen(ballot, digest[t]) || drops(SAVED_ONLY_IF_OWN) && chosen(ballot, bound[ballot]) -> /* SAVED */
          promise(P1_saved, saved == digest[t])
       :: else /* CONFLICT or IN_DOUBT */
       fi
    fi;
    ballot = 0; t = 0; goto offer
  }
}

init {
  byte i;
  atomic {
    for (i : 0 .. RANKS - 1) { run rank(i) }
    for (i : 0 .. ATTEMPTS - 1) { run pool(i) }
    run members();
    run assembler()
  }
}
