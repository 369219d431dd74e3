"""Checks a history against the promises in docs/promises.md. It does no I/O."""

import itertools
import math
from collections import defaultdict
from typing import NamedTuple

import numpy as np

from faults.history.record import BUSY, CONFLICT, IN_DOUBT, SAVED, UNANSWERED, Result
from faults.history.workload import BOUND

LIMIT_S = 2
MAY_SAVE = (SAVED, IN_DOUBT, UNANSWERED)


class Breach(NamedTuple):
    promise: str  # A loss or a duplicate is listed under P1. During a resize it breaks P5 too.
    rule: str
    detail: str


def check(history, one_fault=True, paused_ranks=()):
    """Returns every breach.

    one_fault     at most one helper was faulty at a time, and nothing else was
    paused_ranks  those that were stopped or cut off, and so may be late or in doubt
    """
    blocks = defaultdict(list)
    for attempt in sorted(history.attempts, key=lambda attempt: attempt.began):
        blocks[attempt.step, attempt.block].append(attempt)
    breaches = [*check_order(history), *check_kept(history, blocks)]
    for step, result in history.results.items():
        breaches += check_result(history, blocks, step, result)
    for (step, block), values in history.salvaged.items():
        breaches += check_cells(history.load, step, block, blocks[step, block], values)[1]
    for (_, block), attempts in blocks.items():
        breaches += check_answers(attempts)
        if block not in paused_ranks:
            breaches += check_times(attempts, one_fault)
    return breaches


def is_acknowledged(attempts):
    return any(attempt.outcome == SAVED for attempt in attempts)


def check_order(history):
    first = history.load.first_step
    for before, listing in itertools.pairwise(history.listings):
        if listing.steps != tuple(range(first, first + len(listing.steps))):
            yield Breach("P3", "gap or disorder", f"a reader was given {listing.steps}")
        if gone := set(before.steps) - set(listing.steps):
            yield Breach("P3", "step withdrawn", f"{sorted(gone)}")


def check_kept(history, blocks):
    """Complete steps are published, up to the first that is not. The other saved blocks can be salvaged."""
    load = history.load
    for step in itertools.count(load.first_step):
        if not all(is_acknowledged(blocks[step, block]) for block in range(load.ranks)):
            break
        if step not in history.results:
            yield Breach("P1", "complete step not published", f"step {step}")
    for (step, block), attempts in blocks.items():
        kept = step in history.results or (step, block) in history.salvaged
        if is_acknowledged(attempts) and not kept:
            yield Breach("P1", "saved block lost", f"step {step}, block {block}")


def check_result(history, blocks, step, result):
    load = history.load
    if not isinstance(result, Result) or result.values.shape != load.result_shape(step):
        yield Breach("P1", "result unreadable", f"step {step}: {result}")
        return
    if (first := history.first_fingerprints.get(step)) != result.fingerprint:
        yield Breach("P2", "result changed", f"step {step} was {first}, and is {result.fingerprint}")
    seen = next(listing.at for listing in history.listings if step in listing.steps)
    raw = []
    for block in range(load.ranks):
        attempts = blocks[step, block]
        if not any(attempt.outcome in MAY_SAVE and attempt.began < seen for attempt in attempts):
            yield Breach("P2", "published without its full set", f"step {step}, block {block}")
        sent, breaches = check_cells(load, step, block, attempts, result.values[load.share(step, block)])
        raw.append(sent)
        yield from breaches
    if all(values is not None for values in raw):
        for values, analysis in load.analysed(step, np.concatenate(raw), result.analysis):
            yield from check_analysis(step, values, analysis)


def check_cells(load, step, block, attempts, stored):
    """Returns the sent values that every stored cell is within the bound of, or None, and the breaches."""
    where = f"step {step}, block {block}"
    for variant in sorted({attempt.variant for attempt in attempts}, reverse=True):
        sent = load.values(step, block, variant)
        if sent.shape == stored.shape and np.all(np.abs(np.subtract(stored, sent, dtype=float)) <= BOUND):
            if not any(attempt.variant == variant and attempt.outcome in MAY_SAVE for attempt in attempts):
                return sent, [Breach("P4", "refused bytes stored", f"{where}, variant {variant}")]
            if any(attempt.variant != variant and attempt.outcome == SAVED for attempt in attempts):
                return sent, [Breach("P1", "saved block replaced", f"{where}, by variant {variant}")]
            return sent, []
    return None, [Breach("P2", "cells out of bound", where)]


def check_analysis(step, raw, analysis):
    """A block that was counted twice, or in a refused variant, shows here."""
    if analysis["count"] != raw.size or sum(analysis["histogram"]["counts"]) != raw.size:
        yield Breach("P1", "cells not counted once", f"step {step}: {analysis['count']} of {raw.size}")
    extremes = float(raw.min()), float(raw.max())
    if (analysis["min"], analysis["max"]) != extremes or not math.isclose(
            analysis["mean"], raw.mean(dtype=float), abs_tol=1e-6):
        yield Breach("P2", "analysis of other values", f"step {step}")


def check_answers(attempts):
    """Those for one block, in order."""
    if len({attempt.variant for attempt in attempts if attempt.outcome == SAVED}) > 1:
        yield Breach("P1", "two values acknowledged", str(attempts))
    for attempt in attempts:
        if attempt.outcome not in (*MAY_SAVE, BUSY, CONFLICT):
            yield Breach("P4", "error", str(attempt))
        if attempt.outcome == CONFLICT and not any(
                other.outcome in MAY_SAVE and other.variant != attempt.variant
                and other.began < attempt.ended for other in attempts):
            yield Breach("P4", "conflict with nothing saved", str(attempt))
        if attempt.outcome == BUSY and any(
                other.outcome in (SAVED, IN_DOUBT) and other.variant == attempt.variant
                and other.ended < attempt.began for other in attempts):
            yield Breach("P4", "refused after commit", str(attempt))


def check_times(attempts, one_fault):
    for attempt in attempts:
        if attempt.ended and attempt.ended - attempt.began > LIMIT_S:
            yield Breach("P4", "late answer", f"{attempt.ended - attempt.began:.3f} s: {attempt}")
        if one_fault and attempt.outcome == IN_DOUBT:
            yield Breach("P4", "in doubt", str(attempt))
    saved = next((attempt for attempt in attempts if attempt.outcome == SAVED), None)
    if one_fault and saved and saved.ended - attempts[0].began > LIMIT_S:
        yield Breach("P6", "held up", f"{saved.ended - attempts[0].began:.3f} s: {saved}")
