"""Judges a record against the promises in docs/promises.md. It uses nothing of the product."""

import collections
import math
from dataclasses import dataclass

from drills import DRILLS, Run
from record import Event, only
from values import Key, is_loud, keys, step_index, step_number

LIMIT_S = 2
PUBLISHING_LIMIT_S = 10  # The manual allows "several seconds" beside a faulty helper.
RECOVERY_S = 6  # After a fault of the store, as for a MinIO that starts again.
QUOTA_S = 4  # The manual says that a change applies in about 2 s.
PAST_QUOTA = 12  # Blocks: each helper may take the first that it gets after a pause.
OVER_QUOTA = "is over the quota"
UNANSWERED = {"got": None, "at": math.inf, "took": 0, "note": ""}


@dataclass(frozen=True)
class Breach:
    kind: str  # "lost", "wrong", "stuck", "late", or "rig" if the drill itself failed.
    rule: str
    text: str


def stays(run: Run, number: int) -> bool:
    return not run.keep_if or is_loud(step_index(number))


class Checker:
    def __init__(self, record: list[Event]) -> None:
        self.record, self.faults, self.starved = record, only("fault", record), only("starved", record)
        self.cores = only("cores", record)
        self.breaches: list[Breach] = []
        self.backlog = 0.0, 0.0  # The longest wait of a step after the faults that held it up, and its end.
        for event in only("rig failed", record):
            self.breach("rig", "a fault failed", event["note"])
        if not only("end", record):
            self.breach("rig", "the drill did not end", "see conductor.log")
            return
        [begin], [calm] = only("begin", record), only("calm", record)
        self.drill, self.start, self.last = DRILLS[begin["drill"]], begin["start"], calm["last"]
        for event in only("exit", record) + only("command", record):
            if event["status"] != 0:
                self.breach("stuck", "a program ends well", f"{event}")
        for run in self.drill.runs:
            self.check_run(run, [event for event in record if event.get("run") == run.name])
        for usage in only("usage", record):
            if usage["reported"] != usage["measured"]:
                self.breach("wrong", "usage is the length of the files", f"{usage}")
        sequel = [event for event in only("content", record) if event["label"] == "sequel"]
        if self.drill.backup and [event["wrong"] for event in sequel] != [[]]:
            self.breach("stuck", "a restored store takes new runs", f"{sequel}")

    def breach(self, kind: str, rule: str, text: str) -> None:
        self.breaches.append(Breach(kind, rule, text))

    def during(self, start: float, end: float) -> list[Event]:
        return [fault for fault in self.faults if fault["since"] <= end and start <= fault["at"]]

    def store_was_ill(self, start: float, end: float) -> bool:
        return any(fault["of_store"] for fault in self.during(start - RECOVERY_S, end))

    def catalog_was_ill(self, call: Event) -> bool:
        """Quotas are in the first shard. While that is ill, helpers go by the last one that they read."""
        recovery = RECOVERY_S if self.drill.shards[0] == "minio" else 0
        return any(fault["who"] in (["shard0"], ["minio0"])
                   for fault in self.during(call["start"] - QUOTA_S - recovery, call["at"]))

    def was_struck(self, call: Event) -> bool:
        """A rank that is itself paused gets its answer late."""
        rank = call["connection"].split("/")[0]
        return any(rank in fault["who"] for fault in self.during(call["start"], call["at"]))

    def late(self, rule: str, text: str, start: float, end: float) -> None:
        starved = sum(max(0, min(end, e["at"]) - max(start, e["since"])) for e in self.starved)
        faults = ", ".join(sorted({fault["kind"] for fault in self.during(start - 1, end)}))
        self.breach("late", rule, f"{text}, at {start - self.start:.1f} s, with: {faults}. The cores were "
                    f"{self.idle_share(start, end):.0%} idle, and the drill starved for {starved:.1f} s")

    def idle_share(self, start: float, end: float) -> float:
        looks = [look for look in self.cores if start - 0.5 <= look["at"] <= end + 0.5]
        if len(looks) < 2:
            return 0
        return float((looks[-1]["idle_s"] - looks[0]["idle_s"]) / (looks[-1]["at"] - looks[0]["at"]))

    def check_run(self, run: Run, events: list[Event]) -> None:
        answers = {event["id"]: event for event in only("answer", self.record)}
        calls: dict[Key, list[Event]] = collections.defaultdict(list)
        for call in only("call", events):
            answer = answers.get(call["id"], UNANSWERED)
            calls[tuple(call["key"])].append({**call, **answer, "start": call["at"]})  # type: ignore[index]
        contents = {event["step"]: event for event in only("content", events) if event["label"] == "store"}
        held = {tuple(key): version for step in contents.values() for key, version in step["versions"]}
        visible = self.check_listings(run, events)
        self.check_store(run, events, contents)
        for key in calls.keys() | held.keys():
            self.check_unit(f"{run.name} {key}", calls[key], held.get(key),  # type: ignore[index]
                            visible.get(step_number(key[0]), math.inf))
        for key, these in calls.items():
            self.check_times(run, f"{run.name} {key}", these)
        self.check_lag(run, calls, visible)
        self.check_quota(run, [call for these in calls.values() for call in these])
        for name, steps in run.products.items():
            due = [step_number(index) for index in range(0, self.last[run.name] + 1, steps)]
            self.check_product(name, due, [event for event in self.record if event.get("run") == name])
        if self.drill.backup:
            self.check_copies(run, events, contents, visible)

    def check_listings(self, run: Run, events: list[Event]) -> dict[int, float]:
        """Returns when each step was first seen."""
        visible: dict[int, float] = {}
        for seen in only("seen", events):
            newest = max([*visible, *seen["steps"]], default=0)
            due = [step_number(index) for index in range(step_index(newest) + 1)]
            if seen["steps"] != [number for number in due if number in seen["steps"] or stays(run, number)]:
                self.breach("wrong", "P3 no gaps", f"{run.name} listed {seen['steps']}, and has had {newest}")
            for number in seen["steps"]:
                visible.setdefault(number, seen["at"])
        for error in only("unreadable", events):
            if run.keep_if and error["kind"] == "Missing":
                continue  # It was dropped meanwhile.
            self.check_read_error(error)
        return visible

    def check_read_error(self, error: Event) -> None:
        if error["kind"] in ("Corrupt", "Missing") or not self.store_was_ill(error["since"], error["at"]):
            self.breach("wrong", "P1 a listed step reads", f"{error}")

    def check_product(self, name: str, due: list[int], events: list[Event]) -> None:
        """Derived steps and windows are published once and in order, and none is ever dropped."""
        computed = {event["step"]: event for event in only("computed", events)}
        if list(computed) != due:
            self.breach("stuck", "every computed step is published", f"{name}: {len(computed)} of {len(due)}")
        for step in computed.values():
            if step["wrong"]:
                self.breach("wrong", "computed values are right", f"{step}")
        count = 0
        for seen in only("seen", events):
            count = max(count, len(seen["steps"]))
            if seen["steps"] != due[:count]:
                self.breach("wrong", "computed steps have no gaps", f"{name} listed {seen['steps']}")
        for read in only("read", events):
            if computed.get(read["step"], {}).get("digest") != read["digest"]:
                self.breach("wrong", "a computed step never changes", f"{read}")
        for error in only("unreadable", events):
            self.check_read_error(error)

    def low_quotas(self, run: Run, start: float, end: float) -> list[Event]:
        return [fault for fault in self.during(start - QUOTA_S, end)
                if fault["kind"] == "quota low" and run.has_quota]

    def check_quota(self, run: Run, calls: list[Event]) -> None:
        for call in calls:
            if OVER_QUOTA not in call["note"] or self.low_quotas(run, call["start"], call["at"]):
                continue
            text = f"{run.name} {call['key']}: {call['note']}"
            if not run.has_quota:
                self.breach("wrong", "a quota binds only its user", text)
            elif not self.drill.overlapping and not self.catalog_was_ill(call):
                self.late("sends go on after a raise", text, call["start"], call["at"])
        newest, leading = 0, []  # A block that later steps wait behind may pass the quota.
        for call in sorted(calls, key=lambda call: call["at"]):
            if call["got"] == "SAVED" and not call["again"] and call["key"][0] >= newest:
                newest = call["key"][0]
                leading.append(call)
        for low in only("quota", self.record) if run.has_quota else []:
            let_in = [call for call in leading
                      if low["since"] + QUOTA_S < call["start"] and call["at"] < low["at"]
                      and not self.catalog_was_ill(call)]
            if len(let_in) > PAST_QUOTA:
                self.late("a quota stops sends", f"{len(let_in)} were saved", low["since"], low["at"])

    def check_store(self, run: Run, events: list[Event], contents: dict[int, Event]) -> None:
        [listed] = [event for event in only("listed", events) if event["label"] == "store"]
        due = [step_number(index) for index in range(self.last[run.name] + 1)]
        if listed["steps"] != due[:len(listed["steps"])]:
            self.breach("lost", "P3 no gaps", f"{run.name} has {listed['steps']}")
        elif listed["steps"] != due or listed["state"] != "finished":
            self.breach("stuck", "P1 every step is published",
                        f"{run.name} is {listed['state']}, with {len(listed['steps'])} of {len(due)} steps")
        for number, content in contents.items():
            if content["wrong"]:
                self.breach("wrong", "P2 right values", f"{run.name} step {number}: {content['wrong']}")
            elif content["digest"] is None and stays(run, number):
                self.breach("lost", "keep_if keeps what meets it", f"{run.name} step {number}")
        for read in only("read", events):
            if read["step"] not in contents:
                self.breach("lost", "P2 a step never changes", f"{run.name} step {read['step']} has gone")
            elif contents[read["step"]]["digest"] not in (None, read["digest"]):
                self.breach("wrong", "P2 a step never changes", f"{run.name} step {read['step']}")

    def check_unit(self, name: str, calls: list[Event], held: int | None, visible: float) -> None:
        saved = {call["version"] for call in calls if call["got"] == "SAVED"}
        story = f"{name} holds {held}, after {[(call['version'], call['got']) for call in calls][-8:]}"
        if len(saved) > 1:
            self.breach("wrong", "P1 one value is saved", story)
        if held is not None and saved - {held}:
            self.breach("lost", "P1 what is saved is published", story)
        could_save = [call for call in calls
                      if call["version"] == held and call["got"] in ("SAVED", "IN_DOUBT", None)]
        if held is not None and not could_save:
            self.breach("wrong", "P4 refused bytes are not published", story)
        elif could_save and visible < could_save[0]["start"]:
            self.breach("wrong", "P2 a step is complete", story)
        decided: set[tuple[str, int]] = set()
        for call in calls:
            attempt = call["connection"], call["version"]
            if call["got"] == "BUSY" and attempt in decided:
                self.breach("wrong", "P4 BUSY means not saved", story)
            if call["got"] in ("SAVED", "IN_DOUBT"):
                decided.add(attempt)
            if call["got"] == "Conflict" and (not call["again"] or call["version"] in saved):
                self.breach("wrong", "P4 no false conflict", f"{story}: {call['note']}")
            if call["got"] not in ("SAVED", "BUSY", "IN_DOUBT", "Conflict", None):
                self.breach("wrong", "P4 no other error", f"{story}: {call['note']}")

    def check_times(self, run: Run, name: str, calls: list[Event]) -> None:
        timed = [call for call in calls if call["got"] and not call["is_put"] and not self.was_struck(call)]
        for call in timed:
            text = f"{name} got {call['got']} in {call['took']:.2f} s ({call['note']})"
            span = call["start"], call["at"]
            if call["took"] > LIMIT_S:
                self.late("P4 answered in 2 s", text, *span)
            may_doubt = self.drill.overlapping or call["again"] and self.store_was_ill(*span)
            if call["got"] == "IN_DOUBT" and not may_doubt:
                self.late("P4 no IN_DOUBT", text, *span)
        first = [call for call in timed if not call["again"]]
        stall = sum(call["took"] for call in first)
        if (self.drill.bounds_stalls and not run.is_burst and stall > LIMIT_S
                and not self.low_quotas(run, first[0]["start"], first[-1]["at"])):
            self.late("P6 saved in 2 s", f"{name} waited {stall:.2f} s ({first[0]['note']})",
                      first[0]["start"], first[-1]["at"])

    def check_lag(self, run: Run, calls: dict[Key, list[Event]], visible: dict[int, float]) -> None:
        """The clock starts once the step and all before it are saved, and no fault excuses a delay.

        Nothing promises how soon the backlog of such faults is published, so it must only keep moving.
        """
        complete = backlog_end = 0.0
        for index in range(self.last[run.name] + 1):
            for key in keys(run, index):
                saved = [call["at"] for call in calls[key] if call["got"] == "SAVED"]
                complete = max(complete, min(saved, default=math.inf))
            if shown := visible.get(step_number(index)):
                excuses = [fault["at"] for fault in self.during(complete, shown)
                           if fault["of_store"] or self.drill.overlapping]
                since = max([complete, *excuses])
                if excuses or complete < backlog_end:
                    backlog_end = shown
                    self.backlog = max(self.backlog, (shown - since, shown))
                    since = max([since, *(seen for seen in visible.values() if seen < shown)])
                if shown - since > PUBLISHING_LIMIT_S:
                    text = f"{run.name} step {index} took {shown - since:.1f} s"
                    self.late("published in 10 s", text, since, shown)

    def check_copies(self, run: Run, events: list[Event], contents: dict[int, Event],
                     visible: dict[int, float]) -> None:
        """A copy has every step that was visible before it was made, with the same values."""
        [backup] = only("backed up", self.record)
        for listed in only("listed", events):
            label = listed["label"]
            if label == "store":
                continue
            made = math.inf if label == "restored run" else backup["since"]
            due = {number for number, seen in visible.items() if seen < made and stays(run, number)}
            if missing := due - set(listed["kept"]):
                self.breach("lost", "a copy has the steps", f"{label} of {run.name} lacks {sorted(missing)}: "
                            f"{listed['state']}")
        for copy in only("content", events):
            original = contents.get(copy["step"], {}).get("digest")
            differs = original and copy["digest"] not in (original, None)
            if copy["label"] != "store" and (copy["wrong"] or differs):
                self.breach("wrong", "a copy has the values", f"{copy}")
