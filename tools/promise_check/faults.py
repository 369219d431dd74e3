"""Strikes a pool while its load runs. Each *lane* is a thread that makes one fault after another."""

import os
import random
import shutil
import signal
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

from machines import PORT, ROOM, Pool, Process, Shard, mount_memory, shell
from record import Log, now, only, read_log, until
from values import step_number

Action = Callable[[], object]


def set_room(shard: Shard, size: object) -> bool:
    return shell("mount", "-o", f"remount,size={size}", shard.folder, check=False).returncode == 0


class Faults:
    def __init__(self, pool: Pool, ranks: list[Process], log: Log, seed: int,
                 start: float, end: float) -> None:
        self.pool, self.drill, self.ranks, self.log = pool, pool.drill, ranks, log
        self.random, self.start, self.end = random.Random(seed), start, end
        self.lock, self.store_lock, self.etcd_lock = threading.Lock(), threading.Lock(), threading.Lock()
        self.taken: set[Process] = set()
        self.last_loss: float | None = None

    @contextmanager
    def noted(self, kind: str, *who: object, of_store: bool = False) -> Iterator[None]:
        since = now()
        try:
            yield
        finally:
            self.log("fault", kind=kind, who=[str(name) for name in who], since=since, of_store=of_store)

    @contextmanager
    def helpers(self, count: int,
                fits: Callable[[Process], bool] = lambda helper: True) -> Iterator[list[Process]]:
        """Up to so many that no other lane has."""
        with self.lock:
            free = [helper for helper in self.pool.helpers
                    if helper not in self.taken and helper.serves() and fits(helper)]
            chosen = self.random.sample(free, min(count, len(free)))
            self.taken.update(chosen)
        try:
            yield chosen
        finally:
            with self.lock:
                self.taken.difference_update(chosen)

    def linger(self) -> None:
        time.sleep(self.random.choice([0.3, 0.8, 1.5, 2.5, 4, 6.5]))

    def strike(self, how: str, process: Process, role: str) -> None:
        with self.noted(f"{role} {how}", process.name, of_store=role == "shard"):
            if how in ("cut off", "powered off"):
                process.machine.plug(False)
            if how in ("killed", "powered off"):
                process.kill()
            if how == "paused":
                process.child.send_signal(signal.SIGSTOP)
            if how == "slow":
                process.machine.limit("2mbit")
            self.linger()
            if role == "shard":
                self.linger()
            process.child.send_signal(signal.SIGCONT)
            if how == "slow":
                process.machine.limit(self.drill.helper_link if role == "helper" else None)
            if how in ("cut off", "powered off"):
                process.machine.plug(True)
            if how in ("killed", "powered off"):
                process.start()
                self.pool.await_serving([process] if role == "helper" else [])

    def await_burst(self) -> None:
        """Where bursts fill the helpers' links, a fault is to meet one."""
        if self.drill.helper_link:
            period = max(run.period_s for run in self.drill.runs)
            time.sleep((self.start + self.random.uniform(0.7, 2) - now()) % period)

    def helper(self, *ways: str, count: int = 0) -> None:
        self.await_burst()
        with self.helpers(count or self.drill.failures) as chosen, ThreadPoolExecutor(20) as threads:
            list(threads.map(lambda helper: self.strike(self.random.choice(ways), helper, "helper"), chosen))

    def is_past_last_loss(self) -> bool:
        """A further disk may go once all that was sent around the last loss is published."""
        loss = self.last_loss
        if loss is None:
            return True
        listings = only("seen", read_log(self.pool.logs / "reader.jsonl"))
        newest = {event["run"]: max(event["steps"], default=0) for event in listings}
        return all(newest.get(run.name, 0) >= step_number(int((loss + 1 - self.start) / run.period_s))
                   for run in self.drill.runs)

    def lose_disks(self) -> None:
        if not self.is_past_last_loss():
            return self.helper("killed")
        self.await_burst()
        how = self.random.choice(["emptied", "torn", "gone"])
        with self.helpers(self.drill.failures) as chosen, self.noted(f"disk {how}", *chosen):
            for helper in chosen:
                helper.kill()
            for helper in chosen:
                for file in self.pool.disk(helper).glob("*/*.seg"):
                    os.truncate(file, self.random.randrange(file.stat().st_size + 1))
                if how == "emptied":
                    shutil.rmtree(self.pool.disk(helper))
            self.linger()
            for helper in chosen:
                if how == "gone":
                    self.pool.remove(helper)
                    self.grow(1)
                    until(lambda: self.pool.command("forget", helper.name).returncode == 0, 30, 0.5)
                else:
                    helper.start()
                    self.pool.await_serving([helper])
            self.last_loss = now()

    def grow(self, count: int) -> None:
        with self.noted("grow", count):
            self.pool.await_serving([self.pool.add_helper() for _ in range(count)])
        with self.helpers(1) as chosen:
            for helper in chosen:
                self.pool.command("seeds", *self.pool.folder.glob("tokens/*.toml"),
                                  "--via", f"{helper.machine.address}:{PORT}", timeout=5)

    def resize(self) -> None:
        spare = len(self.pool.helpers) - self.pool.fewest
        if spare < 2:
            return self.grow(self.random.randint(2, 3))
        with self.helpers(spare) as chosen, self.noted("drain", *chosen):
            for helper in self.drain(chosen):
                self.pool.remove(helper)

    def drain(self, helpers: list[Process]) -> Iterator[Process]:
        """Yields those that have ended well."""
        for helper in helpers:
            helper.should_run = False
            helper.child.terminate()
        for helper in helpers:
            until(lambda: not helper.runs(), self.end + 60 - now())
            self.log("exit", who=helper.name, status=helper.child.poll(), note=helper.output()[-300:])
            if helper.child.poll() == 0:
                yield helper

    def uplink(self) -> None:
        uplinks, pauses = self.pool.uplinks(), self.random.random() < 0.5
        if not uplinks:
            return
        uplink = self.random.choice(uplinks)
        with self.noted(f"uplink {'paused' if pauses else 'killed'}"), suppress(ProcessLookupError):
            os.kill(uplink, signal.SIGSTOP if pauses else signal.SIGKILL)
            if pauses:
                self.linger()
                os.kill(uplink, signal.SIGCONT)

    def rank(self) -> None:
        self.strike(self.random.choice(["killed", "paused"]), self.random.choice(self.ranks), "rank")

    def etcd(self) -> None:
        with self.etcd_lock:
            self.strike(self.random.choice(["killed", "paused", "cut off"]), self.pool.etcd, "etcd")

    def lose_etcd(self) -> None:
        """Its data goes, or goes back by some seconds. The operator then forgets helpers that have left."""
        etcd, data, backup = self.pool.etcd, self.pool.folder / "etcd", self.pool.folder / "etcd-backup"
        goes_back = self.random.random() < 0.6
        with self.etcd_lock, self.noted("etcd restored" if goes_back else "etcd emptied"):
            if goes_back:
                etcd.kill()
                shell("cp", "-a", data, backup)
                etcd.start()
                time.sleep(self.random.uniform(3, 8))
            etcd.kill()
            shutil.rmtree(data)
            if goes_back:
                backup.rename(data)
            etcd.start()
            time.sleep(5)
            for name in list(self.pool.removed):
                self.pool.command("forget", name, timeout=5)

    def shard(self, how: str) -> None:
        """`how` is full, slow, silent or failing. A folder is unmounted in place of the last three."""
        with self.store_lock:
            shard = self.random.choice(self.pool.shards + self.pool.shards[1:] * 2)
            if how == "full":
                self.fill(shard)
            elif shard.server:
                way = {"slow": "slow", "silent": "paused", "failing": "killed"}[how]
                self.strike(way, shard.server, "shard")
            else:
                with self.noted("shard unmounted", shard.folder.name, of_store=True):
                    mount_memory(shard.folder)
                    self.linger()
                    shell("umount", "--lazy", shard.folder)

    def fill(self, shard: Shard) -> None:
        with self.noted("shard full", shard.folder.name, of_store=True):
            until(lambda: set_room(shard, shutil.disk_usage(shard.folder).used + 200_000), 5)
            self.linger()
            self.linger()
            assert set_room(shard, ROOM)

    def lane(self, actions: list[Action]) -> None:
        while True:
            for action in self.random.sample(actions, len(actions)):
                # A helper counts as faulty for a second after its cut has healed.
                time.sleep(self.random.uniform(1.5, 2.5))
                if now() > self.end:
                    return
                self.attempt(action)

    def attempt(self, action: Action) -> None:
        try:
            action()
        except Exception:
            self.log("rig failed", note=traceback.format_exc())

    def lanes(self) -> list[threading.Thread]:
        def way(method: Callable[[str], None], how: str) -> Action:
            return lambda: method(how)

        ways = ["killed", "powered off", "paused", "cut off", "slow"]
        helpers: list[Action] = [way(self.helper, how) for how in ways]
        helpers += [self.lose_disks, self.lose_disks, self.uplink]
        shards = [way(self.shard, how) for how in ("full", "slow", "silent", "failing")]
        lanes: list[list[Action]] = [helpers, [self.resize], shards]
        if self.drill.helper_link:
            helpers[:] = [self.lose_disks, way(self.helper, "killed"), way(self.helper, "powered off")]
        if self.drill.overlapping:
            helpers += [lambda: self.helper(*ways, count=4), lambda: self.helper("killed", count=99)]
            helpers += [self.lose_etcd]
            lanes += [[self.etcd, self.uplink], [self.rank]]
        else:
            lanes[1] = [self.resize, self.resize, self.etcd]
        return [threading.Thread(target=self.lane, args=(actions,)) for actions in lanes]
