"""The record of a drill: files of one JSON event for each line, which outlive the process that wrote them."""

import json
import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

Event = dict[str, Any]
now = time.monotonic  # One clock for all processes of a machine.


class Log:
    def __init__(self, path: Path) -> None:
        self._file = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)

    def __call__(self, event: str, **more: Any) -> None:
        os.write(self._file, (json.dumps({"event": event, "at": now(), **more}) + "\n").encode())


def read_log(path: Path) -> list[Event]:
    """Leaves out a last line that is still being written."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]] if path.exists() else []


def read_record(folder: Path) -> list[Event]:
    events = [event for path in folder.glob("*.jsonl") for event in read_log(path)]
    return sorted(events, key=lambda event: event["at"])


def only(kind: str, events: list[Event]) -> list[Event]:
    return [event for event in events if event["event"] == kind]


def until(test: Callable[[], object], seconds: float, pause: float = 0.05) -> bool:
    end = now() + seconds
    while not test():
        if now() > end:
            return False
        time.sleep(pause)
    return True
