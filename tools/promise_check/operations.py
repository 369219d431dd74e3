"""What an operator does to a pool while faults go on: changes of quotas and shards, and an upgrade."""

import json
import re
import threading
import time
from pathlib import Path

from drills import USER
from faults import Faults
from machines import Process, mount_memory
from record import now, until

PATIENCE_S = 120  # Nothing promises how soon a shard is retired.


class Operator:
    def __init__(self, faults: Faults, next_release: Path) -> None:
        self.faults, self.next_release = faults, next_release
        self.pool, self.drill, self.log, self.random = faults.pool, faults.drill, faults.log, faults.random

    def insist(self, *words: object, may_be_interrupted: bool = False) -> bool:
        """A command may fail beside a fault, but must succeed when it is repeated."""
        if may_be_interrupted and self.random.random() < 0.5:
            self.pool.command(*words, timeout=self.random.uniform(0.02, 0.5))
        end = now() + PATIENCE_S
        while (done := self.pool.command(*words, timeout=PATIENCE_S)).returncode and now() < end:
            self.log("refused", what=" ".join(map(str, words)), note=done.stderr)
            for name in set(self.pool.removed) & set(re.findall(r"\w+", done.stderr)):
                self.pool.command("forget", name)  # A restored etcd lists helpers that have drained since.
            time.sleep(0.5)
        self.log("command", what=" ".join(map(str, words)), status=done.returncode, note=done.stderr)
        return done.returncode == 0

    def lower_quota(self) -> None:
        """The user has more than either size after one step. The high quota keeps the pool counting."""
        time.sleep(4)
        with self.faults.noted("quota low"):
            self.insist("quota", USER, "--store", self.random.choice(["0", "10kB"]))
            since = now()
            time.sleep(self.random.uniform(6, 10))
            self.log("quota", since=since)
            self.insist("quota", USER, "--store", "1TB")

    def replace_shard(self) -> None:
        """Neither command excuses a late answer, or a read that fails."""
        new = self.pool.make_shard(self.random.choice(self.drill.shards))
        with self.faults.noted("shard added", new.number):
            if not self.insist("shards", "add", new.location, may_be_interrupted=True):
                return
        self.pool.shards.append(new)
        self.faults.linger()
        old = self.random.choice(self.pool.shards[1:])
        with self.faults.noted("shard retired", old.number):
            if not self.insist("shards", "retire", old.number, may_be_interrupted=True):
                return
        with self.faults.store_lock:
            self.pool.shards.remove(old)
            if old.server:
                old.server.kill()
            mount_memory(old.folder)

    def restart(self, helper: Process, program: Path) -> None:
        """A kill is a further fault, so only drills that overlap them have it."""
        kills = self.drill.overlapping and self.random.random() < 0.5
        with self.faults.noted("upgrade" if program == self.next_release else "way back", helper):
            if kills:
                helper.kill()
            elif not list(self.faults.drain([helper])):
                return
            helper.program = str(program)
            helper.start()
            self.pool.await_serving([helper])

    def upgrade(self) -> None:
        """One helper goes to the next release and back, and then all go."""
        time.sleep(5)
        with self.faults.helpers(1) as chosen:
            for helper in chosen:
                self.restart(helper, self.next_release)
                self.faults.linger()
                self.restart(helper, self.pool.program)
        self.pool.helper_program = self.next_release
        time.sleep(1)  # A helper that is just being added is listed by then.
        left = set(self.pool.helpers)
        while (left := left & set(self.pool.helpers)) and now() < self.faults.end + PATIENCE_S:
            time.sleep(0.5)
            with self.faults.helpers(1, lambda helper: helper in left) as chosen:
                for helper in chosen:
                    self.restart(helper, self.next_release)
                    left.remove(helper)
        self.pool.program = self.next_release
        with self.faults.noted("upgrade finished"):
            self.insist("upgrade", "--finish")

    def measure_usage(self) -> None:
        """Helpers may still be tidying up, so the two figures get some time to agree."""
        if any(shard.server for shard in self.pool.shards):
            return
        names = [name for run in self.drill.runs if run.has_quota for name in (run.name, *run.products)]
        figures: dict[str, int] = {}

        def agree() -> bool:
            users = json.loads(self.pool.command("usage", "--json").stdout)["users"]
            files = [file for shard in self.pool.shards for name in names
                     for file in Path(shard.location, name, "r").rglob("*") if file.is_file()]
            figures.update(reported=users[USER]["stored_bytes"],
                           measured=sum(file.stat().st_size for file in files))
            return figures["reported"] == figures["measured"]

        until(agree, 10, 1)
        self.log("usage", **figures)

    def lanes(self) -> list[threading.Thread]:
        has_quota = any(run.has_quota for run in self.drill.runs)
        actions = [self.lower_quota] * has_quota + [self.replace_shard] * self.drill.reshards
        return ([threading.Thread(target=self.faults.lane, args=([action],)) for action in actions]
                + [threading.Thread(target=self.faults.attempt, args=(self.upgrade,))] * self.drill.upgrades)
