"""Where a pool's processes live. Host 0 has etcd, the ranks and the operator, and each helper has another."""

import errno
import os
import random
import socket
import subprocess

from support.build import run_program

# A child ends with the test's process, even if that is killed.
TIED = ["setpriv", "--pdeathsig=KILL"]
CLAIM_PORT = 7299


def namespaces_unavailable():
    """Why this process cannot make network namespaces, or None."""
    if os.geteuid() != 0:
        return "cutting links needs root, to make network namespaces"
    return run_program("unshare", "--net", "true", check=False).stderr or None


class Loopback:
    """Addresses of its own, so that fixed ports are free beside other tests."""

    def __init__(self, choices=random.SystemRandom()):
        self._claim = socket.socket()
        while not self._take(f"127.{choices.randrange(1, 255)}.{choices.randrange(256)}"):
            pass

    def address(self, host):
        return f"{self.subnet}.{host + 1}"

    def on(self, host):
        """What to put before a command, to run it on the host."""
        return TIED

    def close(self):
        self._claim.close()

    def _take(self, subnet):
        """False if another test has it."""
        self.subnet = subnet
        try:
            self._claim.bind((self.address(0), CLAIM_PORT))
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
            return False
        return True


class Namespaces(Loopback):
    """A namespace for each host, joined by a bridge in that of host 0, with no route to anything else.

    They have no names, and go with the processes that hold them.
    """

    def __init__(self):
        self.subnet = "192.0.2"
        self._holders = {}
        self._cut_sides = {}
        self._create(0)
        # A bridge with no address takes the lowest of its ports', so a late host could cut the others off.
        self._ip(0, "link add name hub address 02:00:00:00:00:01 type bridge", *self._bring_up(0, "hub"))

    def on(self, host):
        if host not in self._holders:
            self._create(host)
            self._ip(0, f"link add name to{host} type veth peer name wire netns {self._holders[host].pid}",
                     f"link set dev to{host} master hub up")
            self._ip(host, *self._bring_up(host, "wire"))
        return [*TIED, "nsenter", f"--net=/proc/{self._holders[host].pid}/ns/net"]

    def cut(self, host, directions=("input", "output"), others=None):
        """Drops the host's packets, or only those from and to these other hosts.

        They are dropped at the far end of the wire. TCP would notice a drop on its own host, and retry early.
        """
        peers = ", ".join(map(self.address, others)) if others else f"{self.subnet}.0/24"
        ends = {"input": (host, "wire", "saddr"), "output": (0, f"to{host}", "daddr")}
        self._cut_sides[host] = [ends[way][0] for way in directions]
        for side, device, match in map(ends.get, directions):
            run_program(*self.on(side), "nft", "-f", "-", input=f"""table netdev cut{host} {{
                chain lose {{
                    type filter hook ingress device {device} priority 0
                    ip {match} {{ {peers} }} counter drop
                }}
            }}\n""")

    def has_dropped(self, host):
        return any("counter packets 0 " not in rules for rules in self._on_cut(host, "list"))

    def mend(self, host):
        self._on_cut(host, "delete")

    def throttle(self, host, rate):
        """Caps the host's link in both directions. The rate is as for tc, such as "8mbit"."""
        for side, device in (0, f"to{host}"), (host, "wire"):
            run_program(*self.on(side), "tc", "qdisc", "replace", "dev", device, "root", "tbf", "rate", rate,
                        "burst", "32k", "latency", "200ms")

    def close(self):
        for holder in self._holders.values():
            holder.communicate()

    def _on_cut(self, host, verb):
        return [run_program(*self.on(side), "nft", verb, "table", "netdev", f"cut{host}").stdout
                for side in self._cut_sides[host]]

    def _create(self, host):
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"],
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert holder.stdout.readline(), "cannot make a network namespace"
        self._holders[host] = holder

    def _bring_up(self, host, device):
        return [f"address add {self.address(host)}/24 dev {device}", f"link set dev {device} up",
                "link set dev lo up"]

    def _ip(self, host, *commands):
        run_program(*self.on(host), "ip", "-batch", "-", input="\n".join(commands) + "\n")
