"""The package's units are sound, and the manual leads from three bare machines to a running pool."""

import configparser
import json
import re
import shlex
from pathlib import Path

import pytest

from docs.pages import Page
from support.build import BUILD, ROOT, run_program
from support.processes import wait_until
from support.small_run import assert_published

HOSTS = "".join(f"192.0.2.{number} host-{letter}\n" for number, letter in enumerate("abc", 1))
PLAIN = {"PATH": "/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"}


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    """Unpacked, with its scripts in DEBIAN."""
    folder = tmp_path_factory.mktemp("package")
    run_program("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", folder, cwd=folder)
    run_program("dpkg-deb", "--raw-extract", *folder.glob("tidepool_*.deb"), folder / "root")
    return folder / "root"


@pytest.fixture
def install(make_machine, package, tmp_path):
    """Gives a machine that has the package, and shares /lustre with the others."""
    (tmp_path / "lustre").mkdir()

    def on(name):
        machine = make_machine(name, HOSTS)
        machine.shell(f"""mkdir state state/etcd; chown etcd state/etcd
            mount -t overlay none -o lowerdir={package}/usr:/usr /usr
            mount --bind state /var/lib; mount --bind {tmp_path}/lustre /mnt; mount -t tmpfs none /run
            {package}/DEBIAN/postinst configure""", env=PLAIN)
        return machine

    return on


def start_unit(machine, unit):
    """Does what systemd would do with the unit's user, folder, environment and command."""
    name, at, instance = unit.partition("@")
    settings = configparser.ConfigParser(interpolation=None, strict=False)
    text = machine.run("cat", f"/lib/systemd/system/{name}{at}.service").stdout
    settings.read_string(text.replace("%i", instance))
    service = settings["Service"]
    user, state = service["User"], Path("/var/lib", service.get("StateDirectory", name))
    variables = service["EnvironmentFile"].removeprefix("-").replace("%p", name)
    machine.start("bash", "-aec", f"""STATE_DIRECTORY={state}; {service.get("Environment", ":")}
        [ ! -f {variables} ] || . {variables}
        install -d -o {user} {state}; cd /
        exec setpriv --reuid={user} --regid={user} --init-groups --pdeathsig=KILL {service["ExecStart"]}
        """, env=PLAIN)


def follow(machine, block, **options):
    script = f"systemctl() {{ echo \"systemctl $*\"; }}\n{block.text.replace('/lustre', '/mnt')}"
    ended = machine.shell(script, env=PLAIN, **options)
    for words in re.findall(r"(?m)^systemctl \w+ --\S+ (.*)", ended.stdout):
        for unit in shlex.split(words):
            start_unit(machine, unit)
    return ended.returncode == 0


def test_systemd_finds_no_fault_in_the_units(install, package):
    checked = install("host-a").run("systemd-analyze", "verify", "tidepool-helper@1.service",
                                    "tidepool-dashboard.service")
    assert "tidepool" not in checked.stderr
    [version] = re.findall(r"(?m)^Version: (\d+\.\d+\.\d+)$", (package / "DEBIAN/control").read_text())
    assert run_program(package / "usr/bin/tidepool", "--version").stdout == f"tidepool {version}\n"


def test_the_manual_leads_to_a_running_pool(install, tmp_path):
    _, certificates, etcd, init, helpers, dashboard = Page(ROOT / "docs/service.md").blocks
    first, *others = machines = [install(f"host-{letter}") for letter in "abc"]
    follow(first, certificates)
    for machine in others:
        first.shell(f"cp ca.pem client.* {machine.name}.* {machine.dir}")
    for machine in machines:
        follow(machine, etcd)
    wait_until(lambda: follow(first, init, check=False), 60, "etcd")
    pool_file = first.run("cat", "/etc/tidepool/pool.toml").stdout
    for machine in others:
        machine.shell("install -o tidepool -m 600 /dev/stdin /etc/tidepool/pool.toml", input=pool_file)
    for machine in machines:
        follow(machine, helpers)

    def all_serve():
        status = first.run("tidepool", "status", "/etc/tidepool", "--json", env=PLAIN, check=False)
        return status.returncode == 0 and len(json.loads(status.stdout)["helpers"]) == 6

    wait_until(all_serve, 60, "six helpers")
    follow(first, dashboard)
    job = f"from support.small_run import *; save(open_run('{first.dir}/alice.toml'), 0)"
    others[0].run("python3", "-c", job, env=PLAIN | {"PYTHONPATH": str(ROOT / "tests")})
    assert_published(tmp_path / "lustre/tidepool", [0])
    ask = 'curl -H "Authorization: Bearer $(cat /var/lib/tidepool/dashboard/key)" 127.0.0.1:9480/metrics'
    wait_until(lambda: "tidepool_helpers" in first.shell(ask, env=PLAIN, check=False).stdout, what="metrics")
