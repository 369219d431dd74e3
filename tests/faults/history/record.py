"""A recorded history of one run. Times are time.monotonic(), which all processes of a machine share."""

import json
from dataclasses import dataclass, field

import numpy as np

from faults.history.workload import Load

SAVED, BUSY, IN_DOUBT, CONFLICT = "SAVED", "BUSY", "IN_DOUBT", "Conflict"
UNANSWERED = "unanswered"


@dataclass(frozen=True)
class Attempt:
    step: int
    block: int
    variant: int
    began: float
    ended: float | None = None
    outcome: str = UNANSWERED  # Or an exception's name.
    message: str = ""


@dataclass(frozen=True)
class Listing:
    """The steps that a reader was given, no later than `at`."""

    at: float
    steps: tuple


@dataclass
class Result:
    values: np.ndarray
    analysis: dict
    fingerprint: tuple


@dataclass
class History:
    load: Load
    attempts: list
    listings: list  # In order. The last was taken after everything else.
    first_fingerprints: dict  # Of each step when it first appeared, or why it could not be read.
    results: dict  # At the end, by step: a Result, or why it could not be read.
    salvaged: dict = field(default_factory=dict)  # By (step, block).


def read_attempts(file):
    """A rank writes each attempt before it and after it, so one that was killed leaves it unanswered."""
    attempts = (Attempt(**json.loads(line)) for line in file.read_text().split("\n")[:-1])
    return list({(attempt.step, attempt.block, attempt.began): attempt for attempt in attempts}.values())
