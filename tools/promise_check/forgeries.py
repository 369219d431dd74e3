"""Plants wrong events in a true record, one at a time. A checker that passes one of them proves nothing."""

import json
from collections.abc import Callable

import numpy as np

import reader
from checker import Checker
from drills import SMALL
from record import Event, only
from values import CONFLICTING, boxes, keys

Record = list[Event]


def first(record: Record, kind: str, **wanted: object) -> Event:
    return next(event for event in only(kind, record) if wanted.items() <= event.items())


def saved_call(record: Record) -> tuple[Event, Event]:
    """The call that saved the first block of the run `small`, and its answer."""
    calls = {call["id"]: call for call in only("call", record)
             if (call["run"], call["key"]) == ("small", [0, "a", 0])}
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


FORGERIES: dict[str, Callable[[Record], object]] = {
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


def uncaught(record: Record) -> list[str]:
    """The rules that do not notice their forgery. The record must be of the drill `folder`."""
    true = set(Checker(record).breaches)
    text = json.dumps([event for event in record if event["event"] != "counters"])
    missed = []
    for rule, forge in FORGERIES.items():
        forged = json.loads(text)
        forge(forged)
        if rule not in {breach.rule for breach in set(Checker(forged).breaches) - true}:
            missed.append(rule)
    return missed
