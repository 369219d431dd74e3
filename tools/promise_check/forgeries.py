"""Plants wrong events in a true record, one at a time. A checker that passes one of them proves nothing."""

import json
from collections.abc import Callable

import numpy as np

import products
import reader
from checker import OVER_QUOTA, PAST_QUOTA, QUOTA_S, Checker
from drills import SLOPED, SMALL, WINDOW
from record import Event, only
from values import CONFLICTING, boxes, keys

Record = list[Event]
Forgeries = dict[str, Callable[[Record], object]]  # By the rule that must notice each.


def first(record: Record, kind: str, **wanted: object) -> Event:
    return next(event for event in only(kind, record) if wanted.items() <= event.items())


def saved_call(record: Record, run: str = "small") -> tuple[Event, Event]:
    """The call that saved the first block of a run, and its answer."""
    calls = {call["id"]: call for call in only("call", record)
             if (call["run"], call["key"]) == (run, [0, "a", 0])}
    answer = next(answer for answer in only("answer", record)
                  if answer["id"] in calls and answer["got"] == "SAVED")
    return calls[answer["id"]], answer


def answer_again(record: Record, got: str, took: float = 0, **changes: object) -> None:
    call, answer = saved_call(record)
    record.append({**call, "id": "forged", "again": True, **changes})
    record.append({**answer, "id": "forged", "got": got, "took": took})


def refuse_all(record: Record) -> None:
    calls = {call["id"] for call in only("call", record) if call["key"] == [0, "a", 0]}
    for answer in only("answer", record):
        if answer["id"] in calls:
            answer["got"] = "BUSY"


def replace_block(record: Record) -> None:
    first(record, "content", run="small", label="store")["versions"][0][1] += 1


def change_a_cell(record: Record) -> None:
    """By one and a half times its bound, and through the comparison that real steps go through."""
    versions = dict.fromkeys(keys(SMALL, 0), 0)
    arrays = {name: np.concatenate([boxes(SMALL, key, 0)[0].data for key in versions if key[1] == name])
              for name in SMALL.fields}
    analyses = {name: dict(count=cells.size, min=cells.min(), max=cells.max(), mean=cells.mean(dtype="f8"))
                for name, cells in arrays.items()}
    assert not reader.compare(SMALL, versions, analyses, arrays)
    arrays["a"][-1, -1, -1] += 1.5e-3
    wrong = reader.compare(SMALL, versions, analyses, arrays)
    first(record, "content", run="small", label="store")["wrong"] = wrong


def delay_listings(record: Record) -> None:
    for seen in only("seen", record):
        seen["at"] += 1000


def last_seen(record: Record) -> Event:
    return first(record[::-1], "seen", run="small")


def change_a_computed_cell(record: Record) -> None:
    """In a derived step, a mean and a maximum. Each must be noticed."""
    sent = [products.assemble(SLOPED, "a", dict.fromkeys(keys(SLOPED, index), 0)) for index in range(WINDOW)]
    slope = products.slope_of(sent[0])
    window = {"a_mean": np.mean(sent, axis=0), "a_max": np.max(sent, axis=0), "a_steps": np.array(WINDOW)}

    def wrong() -> list[str]:
        return products.compare_slope(slope, sent[0], 0) + products.compare_window("a", window, sent, 1e-3)

    assert not wrong()
    slope[-1, -1, -1] += 1.5e-4
    window["a_mean"][-1, -1, -1] += 1.5e-3
    window["a_max"][-1, -1, -1] += 1.5e-3
    first(record, "computed")["wrong"] = wrong() if len(wrong()) == 3 else []


def send_at_the_end(record: Record, run: str, got: str, note: str = "", count: int = 1) -> float:
    """Long after the last fault. Returns when."""
    call, answer = saved_call(record, run)
    at = first(record, "end")["at"] + 100
    for number in range(count):
        record.append({**call, "id": f"forged{number}", "at": at, "key": [10**6, "a", number]})
        record.append({**answer, "id": f"forged{number}", "at": at, "got": got, "note": note})
    return float(at)


def pass_the_quota(record: Record) -> None:
    at = send_at_the_end(record, "metered", "SAVED", count=PAST_QUOTA + 1)
    record.append({"event": "quota", "since": at - QUOTA_S - 1, "at": at + 1})


FORGERIES: Forgeries = {
    "P1 what is saved is published": replace_block,
    "P1 one value is saved": lambda record: answer_again(record, "SAVED", version=CONFLICTING),
    "P1 every step is published": lambda record: first(record, "listed", run="small")["steps"].pop(),
    "P1 a listed step reads": lambda record: record.append(
        {**last_seen(record), "event": "unreadable", "kind": "Corrupt", "since": 0, "note": "forged"}),
    "P2 right values": change_a_cell,
    "P2 a step never changes": lambda record: first(record, "read", run="small").update(digest=1),
    "P2 a step is complete": lambda record: record.insert(0, {**last_seen(record), "at": 0}),
    "P3 no gaps": lambda record: last_seen(record)["steps"].pop(1),
    "P4 refused bytes are not published": refuse_all,
    "P4 BUSY means not saved": lambda record: answer_again(record, "BUSY"),
    "P4 no false conflict": lambda record: answer_again(record, "Conflict"),
    "P4 answered in 2 s": lambda record: saved_call(record)[1].update(took=2.01),
    "P4 no IN_DOUBT": lambda record: answer_again(record, "IN_DOUBT", again=False),
    "P6 saved in 2 s": lambda record: answer_again(record, "SAVED", took=2, again=False),
    "published in 10 s": delay_listings,
    "keep_if keeps what meets it": lambda record: first(record, "content", run="kept").update(digest=None),
    "a copy has the steps": lambda record: first(record, "listed", label="restored store")["kept"].pop(0),
    "a copy has the values": lambda record: first(record, "content", label="restored run").update(digest=1),
}
OF_OPERATIONS: Forgeries = {
    "every computed step is published": lambda record: record.remove(first(record[::-1], "computed")),
    "computed values are right": change_a_computed_cell,
    "computed steps have no gaps": lambda record: first(
        record[::-1], "seen", run="sifted.over4")["steps"].pop(1),
    "a computed step never changes": lambda record: first(
        record, "read", run="sloped.derived").update(digest=1),
    "a quota binds only its user": lambda record: send_at_the_end(record, "small", "BUSY", OVER_QUOTA),
    "sends go on after a raise": lambda record: send_at_the_end(record, "metered", "BUSY", OVER_QUOTA),
    "a quota stops sends": pass_the_quota,
    "usage is the length of the files": lambda record: first(record, "usage").update(reported=1),
}
FOR_DRILL = {"folder": FORGERIES, "operated": OF_OPERATIONS}


def uncaught(record: Record, forgeries: Forgeries) -> list[str]:
    """The rules that do not notice their forgery."""
    true = set(Checker(record).breaches)
    text = json.dumps([event for event in record if event["event"] != "counters"])
    missed = []
    for rule, forge in forgeries.items():
        forged = json.loads(text)
        forge(forged)
        if rule not in {breach.rule for breach in set(Checker(forged).breaches) - true}:
            missed.append(rule)
    return missed
