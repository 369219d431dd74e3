/* Ranks send one block, retry it with the same or other bytes, and give up at any moment, while the helpers that
 * they left carry on. Follows Session::send, Transfers::await_staged, FrontDesk::commit and Proposer, over one
 * configuration of three members. ledger.pml has the syncs and handovers. */
#include "promises.pml"

#define ONLY_COMMIT_SAVES 1
#define NO_COMMIT_AFTER_BUSY 2
#define NO_BUSY_AFTER_COMMIT 3
#define STAGED_AFTER_COPIES 4
#define ADOPT_EARLIER_VOTE 5
#define FINISH_BEFORE_CONFLICT 6
#define SAVED_ONLY_IF_OWN 7
#define FINISHER_HAS_NO_VALUE 8

#ifndef RANKS
#define RANKS 1
#endif
#ifndef ATTEMPTS /* Of all ranks together, up to 4. */
#define ATTEMPTS 2
#endif
#ifndef BALLOTS /* Up to 4. */
#define BALLOTS 3
#endif
#ifndef HELPERS_PER_COMMIT
#define HELPERS_PER_COMMIT 2
#endif

#define MEMBERS 7

byte promised[3], vote[3];    /* Ballots count from 1. */
byte bound[BALLOTS + 1];      /* Each ballot's digest, 1 or 2. */
byte yes[BALLOTS + 1];        /* The members that have accepted it. */
byte accepting;               /* Ballots whose Accept is on the way, for ever, less 1. */
byte saved;                   /* The digest that a quorum has accepted. */
byte stored;                  /* Digests whose record is on two disks. */
byte wanted[RANKS];           /* Digests that a rank has offered and has not been refused since. */
byte attempts;

/* An attempt, as its helpers see it. */
byte digest[ATTEMPTS];
byte staged[ATTEMPTS];        /* The ballot that the staging helper has prepared. */
bit committed[ATTEMPTS];
byte commit_ballots[ATTEMPTS]; /* Ballots that helpers have prepared afresh for its COMMIT, less 1. */

#define chosen(ballot) (ballot != 0 && size(yes[ballot]) >= 2)
#define anyone_wants(d) has(wanted[0] | wanted[RANKS - 1], d)

/* Phase 1 with any two members and any unused ballot. Leaves `ballot` 0 if it fails or finds nothing to propose. */
inline prepare(own) {
  select (ballot : 1 .. BALLOTS);
  if :: a = 0; b = 1 :: a = 0; b = 2 :: a = 1; b = 2 fi;
  if
  :: bound[ballot] == 0 && promised[a] < ballot && promised[b] < ballot ->
     promised[a] = ballot; promised[b] = ballot;
     a = (vote[a] > vote[b] -> vote[a] : vote[b]);
     bound[ballot] = (a != 0 && (keeps(ADOPT_EARLIER_VOTE) || own == 0) -> bound[a] : own);
     if :: bound[ballot] == 0 -> bound[ballot] = 3; ballot = 0 :: else fi
  :: else -> ballot = 0
  fi;
  a = 0; b = 0
}

#define propose(ballot) accepting = accepting | only(ballot - 1)

proctype members() {
  byte ballot, m;
  do
  :: atomic {
       accepting != 0 -> pick(ballot, accepting); ballot++; pick(m, MEMBERS);
       if
       :: promised[m] <= ballot ->
          promised[m] = ballot; vote[m] = ballot; yes[ballot] = yes[ballot] | only(m);
          if
          :: chosen(ballot) ->
             promise(P2_right, saved == 0 || saved == bound[ballot]);
             saved = bound[ballot];
             promise(P4_refused, anyone_wants(saved));
             promise(P1_saved, has(stored, saved))
          :: else
          fi
       :: else
       fi;
       ballot = 0; m = 0
     }
  od
}

/* Whatever helpers do for attempt `t`, however long ago its rank gave up. */
proctype helpers(byte t) {
  byte ballot, a, b;
  do
  :: atomic { digest[t] != 0 && !has(stored, digest[t]) -> stored = stored | only(digest[t]) }
  :: atomic { /* Proposer::prepare. Another digest's vote is driven to a decision. */
       digest[t] != 0 && staged[t] == 0 -> prepare(digest[t]);
       staged[t] = ballot;
       if
       :: ballot != 0 && (bound[ballot] != digest[t] || drops(ONLY_COMMIT_SAVES) && has(stored, digest[t])) ->
          propose(ballot)
       :: else
       fi;
       ballot = 0
     }
  :: atomic { /* Proposer::commit, after a rival has outbid the ballot that was staged. */
       committed[t] && size(commit_ballots[t]) < HELPERS_PER_COMMIT -> prepare(digest[t]);
       if :: ballot != 0 -> propose(ballot); commit_ballots[t] = commit_ballots[t] | only(ballot - 1) :: else fi;
       ballot = 0
     }
  od
}

/* Publisher::finish_votes */
proctype assembler() {
  byte ballot, a, b;
  atomic {
    vote[0] + vote[1] + vote[2] > 0 || drops(FINISHER_HAS_NO_VALUE) ->
    prepare(drops(FINISHER_HAS_NO_VALUE) * has(stored, 1));
    if :: ballot != 0 -> propose(ballot) :: else fi;
    ballot = 0
  }
  false
}

/* RunState::without_verdict: BUSY, or IN_DOUBT once the rank has committed the block. */
inline give_up() {
  if
  :: !has_committed || drops(NO_BUSY_AFTER_COMMIT) ->
     wanted[me] = without(wanted[me], digest[t]);
     promise(P4_refused, saved != digest[t] || anyone_wants(saved))
  :: else
  fi
}

#define is_staged(t) \
  (staged[t] != 0 && bound[staged[t]] == digest[t] && (has(stored, digest[t]) || drops(STAGED_AFTER_COPIES)))

inline commit() { has_committed = 1; committed[t] = 1; propose(staged[t]) }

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
       if :: drops(NO_COMMIT_AFTER_BUSY) && is_staged(t) -> commit() :: else fi;
       t = 0; goto offer
     }
  :: atomic { /* CONFLICT */
       staged[t] != 0 && bound[staged[t]] != digest[t] && (chosen(staged[t]) || drops(FINISH_BEFORE_CONFLICT)) ->
       promise(P1_saved, saved != 0 && saved != digest[t]);
       t = 0; goto offer
     }
  :: atomic { is_staged(t) -> commit() }
  fi;
  atomic {
    if
    :: give_up()
    :: pick(ballot, commit_ballots[t] | only(staged[t] - 1)); ballot++;
       if
       :: chosen(ballot) && (bound[ballot] == digest[t] || drops(SAVED_ONLY_IF_OWN)) -> /* SAVED */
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
    for (i : 0 .. ATTEMPTS - 1) { run helpers(i) }
    run members();
    run assembler()
  }
}
