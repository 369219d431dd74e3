/* The promises, by name. A broken one is reported as "assertion violated P1_saved". */
bit P1_saved = 1, P2_right = 1, P3_ordered = 1, P4_refused = 1, P5_elastic = 1;
bit no_garbage = 1, not_stuck = 1;
#define promise(name, holds) name = (holds); assert(name)

/* -DDROP=RULE builds a model without that rule. Each model numbers its rules from 1. */
#ifndef DROP
#define DROP 0
#endif
#define keeps(rule) (DROP != rule)
#define drops(rule) (DROP == rule)

/* Sets of up to six things, as bits. */
#define only(i) (1 << (i))
#define has(set, i) (((set) >> (i)) & 1)
#define without(set, i) ((set) & (63 - only(i)))
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4) + has(set, 5))

/* -DFAILURES=2 builds a model of a pool that is set to bear two. */
#ifndef FAILURES
#define FAILURES 1
#endif
#define COPIES (FAILURES + 1)
#define MAJORITY (FAILURES + 1)
#define MEMBER_COUNT (2 * FAILURES + 1)
#define MEMBERS (only(MEMBER_COUNT) - 1)

/* Each step of a model is one atomic block, which zeroes its scratch variables so that they add no states. */
inline pick(chosen, set) {
  if
  :: has(set, 0) -> chosen = 0
  :: has(set, 1) -> chosen = 1
  :: has(set, 2) -> chosen = 2
  :: has(set, 3) -> chosen = 3
  :: has(set, 4) -> chosen = 4
  :: has(set, 5) -> chosen = 5
  fi
}

/* Adds members of `set` to `chosen` until it has `count`. `scratch` is left at 0. */
inline pick_some(chosen, set, count, scratch) {
  do
  :: size(chosen) < count -> pick(scratch, (set) & ~chosen); chosen = chosen | only(scratch)
  :: else -> break
  od;
  scratch = 0
}
