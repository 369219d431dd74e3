/* Programs take one seat of a run of whole steps, also at once. They send a part and then an ending, abandon a step
 * or die at any moment, and send earlier numbers again. A commit that has left may take effect at any later time.
 * A second seat ends steps with any rising numbers. Follows SeatOrder, SeatDesk and Collector. A register is
 * written once, as send.pml and epochs.pml show. */
#include "promises.pml"

#define PARTS_BEFORE_ENDING 1
#define ENDING_NAMES_DIGESTS 2
#define DIGEST_HAS_PARTS 3
#define DIGEST_HAS_NUMBER 4
#define ENDINGS_IN_TURN 5
#define CONFLICT_STOPS_SEAT 6
#define OPEN_GIVES_LAST 7
#define RESEND_FINDS_NUMBER 8
#define EVERY_SEAT_ENDS 9
#define NUMBERS_MUST_AGREE 10

#ifndef PROGRAMS /* That live at once. */
#define PROGRAMS 2
#endif
#ifndef ATTEMPTS /* Of all programs together. */
#define ATTEMPTS 4
#endif
#define STEPS 2

/* What a writer sends in a step: one of three numbers, with one of two contents in its part. 0 is nothing. */
#define number(sent) (((sent) + 1) / 2)
#define contents(sent) ((sent) % 2)
#define same_digest(a, b) ((number(a) == number(b) || drops(DIGEST_HAS_NUMBER)) && \
                           (contents(a) == contents(b) || drops(DIGEST_HAS_PARTS)))

byte parts[STEPS];      /* Those that are saved, less 1. */
byte commits[STEPS];    /* The endings whose commit has left, less 1. */
byte decided[STEPS];    /* The seat's registers. */
byte other[STEPS];      /* The numbers in the second seat's. */
byte published, attempts;

active [PROGRAMS] proctype program() {
  bit is_open, committed;
  byte next, last, step, sent;
  do
  :: atomic { !is_open ->
       next = (decided[0] == 0 -> 0 : (decided[1] == 0 -> 1 : 2));
       last = (next > 0 && keeps(OPEN_GIVES_LAST) -> number(decided[next - 1]) : 0);
       is_open = 1 }
  :: atomic { is_open && sent == 0 && attempts < ATTEMPTS ->
       attempts++;
       pick(sent, 63);
       sent++;
       if
       :: number(sent) > last || drops(RESEND_FINDS_NUMBER) -> step = next
       :: else -> step = (number(decided[0]) == number(sent) -> 0 : (number(decided[1]) == number(sent) -> 1 : STEPS))
       fi;
       if
       :: step == STEPS -> sent = 0; step = 0
       :: else
       fi }
  :: atomic { sent > 0 && !committed -> parts[step] = parts[step] | only(sent - 1) }
  :: atomic { sent > 0 && !committed && (has(parts[step], sent - 1) || drops(PARTS_BEFORE_ENDING)) ->
       commits[step] = commits[step] | only(sent - 1);
       committed = 1 }
  :: atomic { committed && (decided[step] > 0 || drops(ENDINGS_IN_TURN)) ->
       if
       :: decided[step] > 0 && same_digest(decided[step], sent) ->
          promise(P1_saved, decided[step] == sent && has(parts[step], sent - 1))
       :: else
       fi;
       if
       :: step == next && (decided[step] == 0 || same_digest(decided[step], sent) || drops(CONFLICT_STOPS_SEAT)) ->
          next++;
          last = number(sent)
       :: else
       fi;
       committed = 0; sent = 0; step = 0 }
  /* It gives the step up, perhaps in doubt. */
  :: atomic { sent > 0 -> committed = 0; sent = 0; step = 0 }
  /* It dies, and another takes its place. */
  :: atomic { is_open && sent == 0 -> is_open = 0; next = 0; last = 0 }
  od
}

inline decide(step) {
  pick(taken, commits[step]);
  decided[step] = taken + 1;
  taken = 0;
  promise(P3_ordered, decided[1] == 0 || (decided[0] > 0 && number(decided[0]) < number(decided[1])))
}

active proctype pool() {
  byte taken;
  do
  :: atomic { decided[0] == 0 && commits[0] > 0 -> decide(0) }
  :: atomic { decided[1] == 0 && commits[1] > 0 -> decide(1) }
  :: atomic { other[0] == 0 -> pick(other[0], 6) }
  :: atomic { other[0] > 0 && other[1] == 0 -> if :: other[1] = other[0] + 1 :: other[1] = 3 fi }
  :: atomic { published < STEPS && decided[published] > 0 && has(parts[published], decided[published] - 1) &&
              (other[published] > 0 || drops(EVERY_SEAT_ENDS)) &&
              (other[published] == 0 || other[published] == number(decided[published]) || drops(NUMBERS_MUST_AGREE)) ->
       taken = (keeps(ENDING_NAMES_DIGESTS) -> only(decided[published] - 1) : parts[published]);
       pick(taken, taken);
       promise(P2_right, taken + 1 == decided[published] && other[published] == number(decided[published]));
       taken = 0;
       published++ }
  od
}
