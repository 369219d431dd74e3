"""A pool set up as docs/cluster.md says, with every process a child of the test."""

import contextlib
import json
import signal

from faults.rig.members import HELPER_PORT, EtcdMember, Helper
from support.build import TIDEPOOL, run_program
from support.local_pool import LocalPool
from support.processes import wait_until

SEEDS = 8


class Site(LocalPool):
    def __init__(self, folder, network):
        super().__init__(folder)
        self.network = network
        self.etcd = []
        self.members = {}  # Every helper so far, by the name of its folder.

    def boot(self, helpers, etcd_members=1, helpers_per_domain=1, options=(), store=None, named=True):
        """`store` is a bucket's location, in place of a folder. Helpers that are `named` get an --id."""
        self.store = store or self.store
        self.dir.mkdir()
        self._helpers_per_domain = helpers_per_domain
        self._options = options
        self._named = named
        self.etcd = [EtcdMember(self.dir, self.network, number, etcd_members)
                     for number in range(etcd_members)]
        for member in self.etcd:
            member.start()
        seeds = ",".join(f"{self.network.address(host + 1)}:{HELPER_PORT}" for host in range(SEEDS))
        self.run("init", "--etcd", ",".join(member.url for member in self.etcd), "--store", self.store,
                 "--seeds", seeds, "--offline")
        if not store:
            self.store.mkdir()
            (self.store / ".tidepool-store").touch()
        self.grow(helpers)
        return self

    def run(self, command, *args, **options):
        return run_program(*self.network.on(0), TIDEPOOL, command, self.dir, *args, **options)

    def grow(self, count, wait=True):
        """Returns the new helpers."""
        hosts = range(len(self.members) + 1, len(self.members) + 1 + count)
        added = [Helper(self.dir, self.network, host,
                        ["--domain", f"d{(host - 1) // self._helpers_per_domain}", *self._options],
                        self._named)
                 for host in hosts]
        self.members.update({helper.id: helper for helper in added})
        for helper in added:
            helper.start()
        for helper in added if wait else []:
            helper.await_serving()
        return added

    def drain(self, helpers):
        for helper in helpers:
            helper.signal(signal.SIGTERM)
        for helper in helpers:
            helper.await_drained()

    @contextlib.contextmanager
    def paused(self):
        with contextlib.ExitStack() as pauses:
            for helper in self.running():
                pauses.enter_context(helper.paused())
            yield

    def running(self):
        return [helper for helper in self.members.values() if helper.running()]

    def status(self, *options):
        """Asks until a helper answers."""
        def ask():
            done = self.run("status", "--json", *options, check=False)
            return done.returncode == 0 and json.loads(done.stdout)
        return wait_until(ask, what="`tidepool status` to succeed")

    def ledger_members(self, name):
        """The first is the assembler."""
        def ask():
            return {run["name"]: run["ledger"] for run in self.status("--brief")["simulations"]}.get(name)
        by_id = {helper.id: helper for helper in self.members.values()}
        return [by_id[member] for member in wait_until(ask, what="the ledger to have members")]

    def in_role(self, role, name):
        """A helper that is this to the simulation. Under the usual load all of them hold data."""
        members = self.ledger_members(name)
        others = [helper for helper in self.running() if helper not in members]
        return {"assembler": members, "member": members[1:], "holder": others}[role][0]

    def await_state(self, helper, state):
        def reached():
            return any((entry["id"], entry["state"]) == (helper.id, state)
                       for entry in self.status("--brief")["helpers"])
        wait_until(reached, what=f"{helper.id} to be {state}")

    def await_replaced(self, helper):
        def is_member():
            return any(helper.id in run["ledger"] for run in self.status("--brief")["simulations"])
        wait_until(lambda: not is_member(), what=f"every ledger to leave {helper.id}")

    def break_store(self, calls, part="", **fault):
        """For every helper. The fault is as for Shim.set()."""
        for helper in self.running():
            helper.shim.set(calls, f"{self.store}{part}", **fault)

    def mend_files(self):
        for helper in self.running():
            helper.shim.clear()

    def kill(self):
        for process in [*self.members.values(), *self.etcd]:
            process.kill()

    def log_tails(self, lines=25):
        return "\n".join(f"{helper.id}: {line}" for helper in self.members.values()
                         for line in helper.log.read_text(errors="replace").splitlines()[-lines:])
