"""A real pool of processes, driven through the command line."""

import json
import tomllib
from pathlib import Path

from support.build import run_tidepool
from support.processes import kill_and_wait, pids_working_in


class LocalPool:
    def __init__(self, folder):
        self.dir = Path(folder).resolve()
        self.file = self.dir / "pool.toml"
        self.store = self.dir / "store"

    def run(self, command, *args, **options):
        """Runs `tidepool COMMAND DIR ARGS...`."""
        return run_tidepool(command, self.dir, *args, **options)

    def refusal(self, command, *args, **options):
        """Runs a command that must fail, and returns its message."""
        done = self.run(command, *args, check=False, **options)
        assert done.returncode > 0, done.stdout
        return done.stderr

    def settings(self):
        """The contents of pool.toml."""
        return tomllib.loads(self.file.read_text())

    def up(self, helpers=3, *args):
        self.run("up", "--helpers", helpers, *args)
        return self

    def scale(self, helpers):
        self.run("scale", helpers)

    def down(self):
        self.run("down")

    def status(self):
        return json.loads(self.run("status", "--json").stdout)

    def helpers(self, state="active"):
        """The entries of status()["helpers"] that are in this state."""
        return [helper for helper in self.status()["helpers"] if helper["state"] == state]

    def helper_pids(self):
        """The active helpers' pids, by id."""
        return {helper["id"]: helper["pid"] for helper in self.helpers()}

    def ledger(self, simulation):
        """The ids of the ledger members of the simulation's run."""
        return next(run["ledger"] for run in self.status()["simulations"] if run["name"] == simulation)

    def token(self, user):
        """Issues a user's pool file, and returns its path."""
        file = self.dir.parent / f"{self.dir.name}-{user}.toml"
        self.run("token", user, "--output", file)
        return file

    def pids(self):
        """Every running process of the pool, etcd included."""
        return pids_working_in(self.dir)

    def kill(self):
        """Ends every process with SIGKILL, and keeps their folders."""
        kill_and_wait(self.pids())

    def log_tails(self, lines=30, files=12):
        logs = sorted(self.dir.glob("logs/h*.log"))[:files]
        tails = ((log.name, log.read_text(errors="replace").splitlines()[-lines:]) for log in logs)
        return "\n".join(f"{name}: {line}" for name, tail in tails for line in tail)
