"""One rank. It records each call before it makes it, and each answer. After a kill it goes on from there."""

import json
import os
import random
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import tidepool
from drills import DRILLS, USER, Run
from record import Log, now, only, read_log
from values import (ABANDONED, CONFLICTING, FIRST_STEP, SLOPE, SLOPE_ERROR, STRIDE, VERSIONS, Key, boxes,
                    keys, step_number)


def open_run(pool: Any, run: Run, rank: int) -> Any:
    derive = {}
    if run.derived_from:
        derive["slope"] = tidepool.Derived(SLOPE.format(run.derived_from), abs_error=SLOPE_ERROR)
        if run.keep_if:
            derive["echo"] = tidepool.Derived("2 * loud", store=False)
    if not run.fields:
        return pool.open(run.name, "r", writer=rank, writers=len(run.writers), keep_if=run.keep_if,
                         derive=derive)
    fields = {name: tidepool.Field(shape=(field.blocks * field.rows, field.side, field.side),
                                   dtype=field.dtype, blocks=field.blocks, **field.options,
                                   **run.window_options(name))
              for name, field in run.fields.items()}
    return pool.open(run.name, "r", FIRST_STEP, STRIDE, fields=fields, derive=derive)


class Rank:
    def __init__(self, folder: Path, run: Run, rank: int) -> None:
        self.folder, self.run, self.rank, self.style = folder, run, rank, run.writers[rank]
        self.name = f"{run.name}-{rank}"
        past = read_log(folder / f"{self.name}.jsonl")
        self.log = Log(folder / f"{self.name}.jsonl")
        self.connection = f"{self.name}/{len(only('connect', past))}"
        self.log("connect")
        self.next_index = max((event["index"] + 1 for event in only("done", past)), default=0)
        self.tried = {tuple(call["key"]): call["version"] for call in only("call", past) if not call["again"]}
        self.saved: list[tuple[Key, int]] = []
        self.random = random.Random(self.connection)
        key = folder / (f"pool/tokens/{USER}.toml" if run.has_quota else "pool")
        self.pool = tidepool.connect(key, encode=self.style.encode, uplink=self.style.uplink,
                                     open_timeout=None)
        self.simulation = open_run(self.pool, run, rank)

    def begin_step(self, key: Key, version: int) -> Any:
        step = self.simulation.step(step_number(key[0]), cycle=key[0])
        for box in boxes(self.run, key, version):
            if box.row is None:
                step.append("ions", {"x": box.data})
            else:
                shape = (box.rows_in_field, *box.data.shape[1:])
                step.put(box.field, box.data, (box.row, 0, 0), shape, **box.options)
        return step

    def block_arguments(self, key: Key, version: int) -> tuple[Any, ...]:
        [box] = boxes(self.run, key, version)
        return step_number(key[0]), key[1], key[2], (box.row, 0, 0), box.data

    def note_call(self, key: Key, version: int, again: bool = False) -> str:
        call = os.urandom(8).hex()
        self.log("call", id=call, run=self.run.name, connection=self.connection, key=key, version=version,
                 again=again, is_put=self.style.calls == "put" and not again)
        return call

    def attempt(self, key: Key, version: int, again: bool, send: Callable[[], Any]) -> str:
        call, start = self.note_call(key, version, again), now()
        try:
            got = str(send().name)
            note = "" if got == "SAVED" else tidepool.last_error()
        except tidepool.Error as error:
            got, note = type(error).__name__, str(error)
        self.log("answer", id=call, got=got, note=note, took=now() - start)
        return got

    def offer(self, key: Key, version: int, again: bool = False) -> str:
        """Sends one version until it is decided, or has had BUSY once or several times."""
        step = None if self.run.fields else self.begin_step(key, version)
        block = () if step else self.block_arguments(key, version)
        send = step.end if step else lambda: self.simulation.send(*block, cycle=key[0])
        patience = self.random.choice([1, 1, 4]) if not self.run.is_burst else 3
        while True:
            got = self.attempt(key, version, again, send)
            patience -= got == "BUSY"
            if got not in ("BUSY", "IN_DOUBT") or not patience:
                break
            time.sleep(0.02)
        if step and got != "SAVED":
            step.abandon()
        return got

    def save(self, key: Key) -> None:
        version = self.tried.get(key, 0)
        if not self.run.fields and key not in self.tried and self.random.random() < 0.15:
            self.begin_step(key, ABANDONED).abandon()
        while (got := self.offer(key, version)) == "BUSY":
            if key not in self.tried:  # What was sent before a kill may have been saved.
                version = (version + 1) % VERSIONS
        if got == "SAVED":
            self.saved.append((key, version))

    def put(self, mine: list[Key]) -> None:
        calls = [self.note_call(key, 0) for key in mine]
        for key in mine:
            if self.run.fields:
                self.simulation.put(*self.block_arguments(key, 0), cycle=key[0])
            else:
                self.begin_step(key, 0).submit()
        self.simulation.flush()
        for call in calls:
            self.log("answer", id=call, got="SAVED", note="", took=0)
        self.saved += [(key, 0) for key in mine]

    def send_step(self, index: int) -> None:
        mine = [key for key in keys(self.run, index) if key[2] % len(self.run.writers) == self.rank]
        if self.style.calls == "put":
            self.put(mine)
        else:
            with ThreadPoolExecutor(len(mine) if self.style.calls == "threads" else 1) as threads:
                list(threads.map(self.save, mine))
        self.log("done", index=index)
        if self.saved and self.random.random() < 0.25:
            key, version = self.random.choice(self.saved[-self.random.choice([1, 10, 1000]):])
            self.offer(key, self.random.choice([version, CONFLICTING]), again=True)

    def write(self, start: float) -> None:
        ending = self.folder / "last.json"
        while not ending.exists() or self.next_index <= json.loads(ending.read_text())[self.run.name]:
            wait = start + self.next_index * self.run.period_s + self.style.lag_s - now()
            if wait > 0 and not ending.exists():
                time.sleep(min(wait, 0.2))
                continue
            self.send_step(self.next_index)
            self.next_index += 1
        while True:
            try:
                self.simulation.finish(step_number(json.loads(ending.read_text())[self.run.name]))
                break
            except tidepool.Unavailable:
                continue
        self.pool.close()


def main(folder: str, drill: str, name: str, rank: str, start: str) -> None:
    [run] = [run for run in DRILLS[drill].runs if run.name == name]
    Rank(Path(folder), run, int(rank)).write(float(start))


if __name__ == "__main__":
    main(*sys.argv[1:])
