"""Runs one drill, in namespaces of its own, and leaves its record and the programs' logs in a folder."""

import json
import os
import re
import shutil
import sys
import threading
import time
import urllib.request
from pathlib import Path

import products
import reader
from drills import DRILLS, SEQUEL, USER
from faults import Faults
from machines import PORT, Machine, Pool, Process, shell
from operations import Operator
from record import Log, now, only, read_log, until
from values import step_number
from writer import Rank

HERE = Path(__file__).parent
BURST_LINK = "120mbit"
SETTLE_S = 90
COUNTER = re.compile(r'events_total\{helper="(\w+)",event="(\w+)"\} (\d+)')


class Conductor:
    def __init__(self, build: Path, minio: str, folder: Path, name: str) -> None:
        self.folder, self.drill, self.log = folder, DRILLS[name], Log(folder / "conductor.jsonl")
        self.pool = Pool(build, minio, folder, self.drill)
        self.backup = self.pool.folder / "backup"
        self.command("token", USER)
        wide, narrow = Machine(), Machine()
        narrow.limit(None if self.drill.helper_link else BURST_LINK)
        self.start = now() + 3
        self.log("begin", drill=name, start=self.start)
        self.reader = Process("reader", None, folder,
                              sys.executable, HERE / "reader.py", folder, name, self.pool.store)
        self.ranks = [Process(f"{run.name}-{rank}", narrow if run.is_burst else wide, folder, sys.executable,
                              HERE / "writer.py", folder, name, run.name, rank, self.start)
                      for run in self.drill.runs for rank in range(len(run.writers))]

    def watch(self) -> None:
        """Notes when this machine was too busy to keep time, and processes that ended by themselves."""
        while True:
            since = now()
            time.sleep(0.05)
            if now() - since > 0.3:
                self.log("starved", since=since)
            for process in [*self.pool.helpers, self.reader]:
                child = process.child
                if child.poll() is not None and process.should_run and child is process.child:
                    process.should_run = False
                    self.log("exit", who=process.name, status="by itself", note=process.output()[-300:])

    def watch_cores(self) -> None:
        """Late answers mean little while the drill's cores have no idle time."""
        cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        while True:
            rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
            idle = sum(int(row[4]) + int(row[5]) for row in rows if row[0] in cores)
            self.log("cores", idle_s=idle / os.sysconf("SC_CLK_TCK") / len(cores))
            time.sleep(0.5)

    def count_events(self) -> None:
        """The helpers' counters only show which paths the drill has used."""
        key = self.pool.folder / "dashboard.key"
        Process("dashboard", None, self.folder, self.pool.program, "dashboard", self.pool.folder,
                "--port", PORT, "--key-file", key)
        while True:
            time.sleep(3)
            try:
                headers = {"Authorization": f"Bearer {key.read_text().strip()}"}
                request = urllib.request.Request(f"http://127.0.0.1:{PORT}/metrics", headers=headers)
                with urllib.request.urlopen(request, timeout=5) as answer:
                    text = answer.read().decode()
            except OSError:
                continue
            self.log("counters", counts=COUNTER.findall(text))

    def back_up(self, faults: Faults) -> None:
        """As the manual says: while the pool goes on, the catalog first, and again until fsck is content."""
        time.sleep(max(0, (faults.start + faults.end) / 2 - now()))
        with faults.store_lock:
            for _ in range(20):
                since = now()
                shutil.rmtree(self.backup, ignore_errors=True)
                self.backup.mkdir()
                for number, shard in enumerate(self.pool.shards):
                    shell("cp", "-a", shard.location, self.backup / str(number), check=False)
                done = shell(self.pool.program, "fsck", self.backup_location(), check=False)
                if done.returncode == 0:
                    break
        self.log("backed up", since=since)
        self.log("command", what="fsck of the backup", status=done.returncode, note=done.stdout + done.stderr)

    def backup_location(self) -> str:
        return self.pool.location([str(self.backup / str(number)) for number in range(len(self.pool.shards))])

    def command(self, *words: object) -> None:
        done = self.pool.command(*words, timeout=90)
        self.log("command", what=" ".join(map(str, words)), status=done.returncode,
                 note=done.stdout + done.stderr)

    def restore(self) -> None:
        """Brings back one run after `rm`, and then the whole store under the running helpers."""
        for run in self.drill.runs:
            reader.survey(self.log, "backup", self.backup_location(), run, every_cell=False)
        archive = self.pool.folder / "archive"
        for shard in self.pool.shards:
            shell("cp", "-aT", Path(shard.location, "whole/r"), archive, check=False)
        self.command("rm", "whole", "--run", "r", "--all")
        self.command("restore", "whole", "--from", archive)
        [whole] = [run for run in self.drill.runs if run.name == "whole"]
        reader.survey(self.log, "restored run", self.pool.store, whole, every_cell=False)
        for number, shard in enumerate(self.pool.shards):
            Path(shard.location).rename(shard.folder / "damaged")
            shell("cp", "-a", self.backup / str(number), shard.folder / "copy")
            (shard.folder / "copy").rename(shard.location)
        self.command("take-over")
        sequel = threading.Thread(target=self.write_after_restore, daemon=True)
        sequel.start()
        sequel.join(60)
        for run in self.drill.runs:
            reader.survey(self.log, "restored store", self.pool.store, run, every_cell=False)
        reader.survey(self.log, "sequel", self.pool.store, SEQUEL)

    def write_after_restore(self) -> None:
        rank = Rank(self.folder, SEQUEL, 0)
        rank.send_step(0)
        rank.simulation.finish(step_number(0))
        rank.pool.close()

    def have_ended(self) -> bool:
        ended = {event["run"] for event in only("seen", read_log(self.folder / "reader.jsonl"))
                 if event["state"] == "finished"}
        return len(ended) == len(self.drill.simulations) and not any(rank.runs() for rank in self.ranks)

    def run(self, seed: int, seconds: float, next_release: Path) -> None:
        for task in self.watch, self.watch_cores, self.count_events:
            threading.Thread(target=task, daemon=True).start()
        time.sleep(3)
        faults = Faults(self.pool, self.ranks, self.log, seed, self.start, self.start + seconds)
        lanes = faults.lanes() + [threading.Thread(target=self.back_up, args=(faults,))] * self.drill.backup
        operator = Operator(faults, next_release)
        lanes += operator.lanes()
        for lane in lanes:
            lane.start()
        time.sleep(seconds)
        last = {run.name: int((now() + 2 - self.start) / run.period_s) for run in self.drill.runs}
        (self.folder / "last.new").write_text(json.dumps(last))
        (self.folder / "last.new").rename(self.folder / "last.json")
        for lane in lanes:
            lane.join()
        self.log("calm", last=last)
        if not until(self.have_ended, SETTLE_S, 0.5):
            (self.folder / "status.log").write_text(self.pool.command("status", "--all").stdout)
        for rank in self.ranks:
            self.log("exit", who=rank.name, status=rank.child.poll(), note=rank.output()[-300:])
        self.reader.kill()
        for run in self.drill.runs:
            reader.survey(self.log, "store", self.pool.store, run)
            products.survey(self.log, self.pool.store, run, read_log(self.folder / "conductor.jsonl"))
        if self.drill.reshards:
            self.command("fsck")
            operator.measure_usage()
        if self.drill.backup:
            self.restore()
        self.log("end")


if __name__ == "__main__":
    build, next_release, minio, folder, name, seed, seconds = sys.argv[1:]
    Conductor(Path(build), minio, Path(folder), name).run(int(seed), float(seconds), Path(next_release))
