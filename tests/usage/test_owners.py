"""Results belong to their users, who are accounts of a machine on which the pool runs as a service."""

import json
import signal
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.conftest import make_drill, make_site  # noqa: F401
from faults.rig.shim import Call
from support.bucket import serve_bucket
from support.build import BUILD, TIDEPOOL, run_tidepool
from support.processes import wait_until
from support.small_run import assert_published, open_run, save

PEOPLE = {"ann", "bo", "cy"}
SHARDS = "shards:///mnt/home/a|/mnt/home/b|/mnt/home/c"

WRITE = """
import numpy, sys, tidepool
with tidepool.connect(sys.argv[1]) as pool:
    sim = pool.open(sys.argv[2], run=sys.argv[3], writer=0, writers=1)
    for number in range(2):
        with sim.step(number) as step:
            step.put("rho", numpy.ones((8, 8), "float32"), abs_error=0.01, mean_over=2)
    sim.finish(1)
tidepool.results(sys.argv[1]).wait(sys.argv[2] + ".over2", timeout=60).wait(0, timeout=60)
"""


class Centre:
    """All its files are in the machine's own /mnt, where every account can reach them."""

    def __init__(self, machine):
        self.machine = machine
        machine.shell(f"""
            mount -t tmpfs -o mode=755 none /mnt
            touch /mnt/tidepool; mount --bind {TIDEPOOL} /mnt/tidepool
            id=61000
            for name in service ann bo cy; do
                echo "$name:x:$((++id)):$id::/:/bin/sh" >>/etc/passwd; echo "$name:x:$id:" >>/etc/group
            done
            echo climate:x:62000:cy >>/etc/group
            install -d -o service /mnt/home /mnt/plain; install -d -m 700 /mnt/shut
            mount -t ramfs none /mnt/plain; chown service /mnt/plain""")

    def run(self, account, *command, umask=0o022, **options):
        return self.machine.run("setpriv", "--reuid", account, "--regid", account, "--init-groups",
                                "env", "-C", "/", "-u", "TMPDIR", "PATH=/mnt/shut/bin:/usr/bin", *command,
                                umask=umask, **options)

    def operate(self, command, *args, **options):
        return self.run("service", "/mnt/tidepool", command, "/mnt/home/pool", *args, **options)

    def up(self, store):
        self.store, self.roots = store, store.removeprefix("shards://").split("|")
        self.operate("up", "--helpers", 3, "--store", store)

    def token(self, user):
        return self.operate("token", user).stdout.strip() if user else "/mnt/home/pool/pool.toml"

    def order(self, user, command, *args, **options):
        return self.machine.run(TIDEPOOL, command, self.token(user), *args, **options)

    def write(self, user, name, run="0"):
        self.machine.run(sys.executable, "-c", WRITE, self.token(user), name, run)

    def read(self, account, command, *args):
        return self.run(account, "/mnt/tidepool", command, self.store, *args, check=False)

    def readers(self, name):
        """Each account must reach either all of the simulation's results on every shard, or none."""
        found = set()
        # A shard gets the folder with its first file.
        used = self.run("service", "find", *self.roots, "-maxdepth", "1", "-name", name,
                        "-printf", "%h ").stdout
        assert self.roots[0] in used.split()
        for account in PEOPLE:
            shown = self.read(account, "show", name)
            for root in used.split():
                walk = self.run(account, "find", f"{root}/{name}", "!", "-readable", "!", "-name", ".*",
                                check=False).stdout
                assert walk.split() == ([] if shown.returncode == 0 else [f"{root}/{name}"]), shown.stderr
            if shown.returncode == 0:
                found.add(account)
            else:
                assert "is private, and this account may not read it" in shown.stderr
        return found


@pytest.fixture
def centre(make_machine):
    made = Centre(make_machine("centre", ""))
    yield made
    print(made.machine.shell("tail -n 20 /mnt/home/pool/logs/h*.log", check=False).stdout)
    made.operate("down")


@pytest.mark.parametrize("store", ["/mnt/home/store", SHARDS], ids=["folder", "shards"])
def test_only_the_owner_and_named_readers_can_read(centre, store):
    centre.up(store)
    centre.write("ann", "jet")
    centre.write(None, "common")
    assert centre.readers("jet") == centre.readers("jet.over2") == {"ann"}
    assert centre.readers("common") == PEOPLE
    listing, usage = centre.read("bo", "ls", "--json"), centre.read("bo", "usage", "--json")
    assert {run["name"] for run in json.loads(listing.stdout)} == {"common", "common.over2"}
    for done in listing, usage:
        assert done.returncode == 0 and "leaves out 2 private simulations" in done.stderr
    assert "another user" in centre.order("bo", "share", "jet", "--add", "bo", check=False).stderr
    assert "pool's key" in centre.order("bo", "share", "--user", "ann", "--add", "bo", check=False).stderr
    assert "is no account" in centre.order("ann", "share", "jet", "--add", "bo,bob", check=False).stderr
    assert centre.readers("jet") == {"ann"}

    centre.order("ann", "share", "jet", "--add", "bo, group:climate")
    assert centre.readers("jet") == centre.readers("jet.over2") == PEOPLE
    assert "Permission denied" in centre.read("bo", "rm", "jet", "--all").stderr
    centre.order("ann", "share", "--remove", "bo", "jet")
    centre.order("ann", "rm", "jet", "--before", 1)
    centre.write("ann", "jet", run="1")
    assert centre.readers("jet") == centre.readers("jet.over2") == {"ann", "cy"}
    centre.order("ann", "share", "--add", "bo")
    centre.write("ann", "next")
    assert (centre.readers("jet"), centre.readers("next")) == (PEOPLE, {"ann", "bo"})


def test_python_readers_and_a_folder_whose_maker_died(centre):
    def python(account, code):
        code = f"import tidepool; store = tidepool.results({centre.store!r}); print({code})"
        done = centre.run(account, "PYTHONPATH=/mnt/python", sys.executable, "-c", code, check=False)
        return done.stdout + done.stderr

    centre.machine.run("cp", "-rL", "--no-preserve=mode", BUILD / "python", "/mnt", umask=0o022)
    centre.up("/mnt/home/store")
    centre.write("ann", "jet")
    assert python("ann", "list(store), store['jet'][1]['rho'].shape") == "['jet', 'jet.over2'] (8, 8)\n"
    assert python("bo", "list(store)") == "[]\n"
    assert "Denied: /mnt/home/store/jet is private" in python("bo", "store.wait('jet')")

    def reads_as_absent():  # A second after its start, the oldest helper mends every folder once.
        centre.run("service", "chmod", "1700", "/mnt/home/store/jet")
        return "Timeout" in python("ann", "store.wait('jet', timeout=0)")

    wait_until(reads_as_absent)
    centre.write("ann", "jet", run="1")
    assert centre.readers("jet") == {"ann"}


def test_results_that_were_left_open_are_shut_when_the_pool_starts(centre):
    centre.up("/mnt/home/store")
    centre.write("ann", "jet")
    centre.operate("down")
    centre.run("service", "sh", "-ec", """cd /mnt/home; mv store old; cp -r --no-preserve=mode old store
                                          rm -r store/.private store/*/.keep""")
    assert centre.readers("jet") == PEOPLE
    centre.operate("up")

    def lists(account, name):  # One call, since readers() makes several and the folder changes between them.
        return centre.run(account, "ls", f"/mnt/home/store/{name}", check=False).returncode == 0

    for name in "jet", "jet.over2":
        wait_until(lambda: not lists("bo", name) and lists("ann", name), what="privacy")
        assert centre.readers(name) == {"ann"}


def test_an_owner_who_is_no_account_and_a_strict_umask(centre):
    centre.up("/mnt/home/store")
    centre.write("ghost", "jet")
    assert centre.readers("jet") == set()
    assert "is no account on the helper's machine" in centre.order("ghost", "share", "jet").stderr
    centre.operate("down")
    centre.operate("up", umask=0o077)
    centre.operate("share", "--user", "ghost", "--add", "cy")
    centre.write("ghost", "next")
    assert centre.readers("jet") == centre.readers("next") == {"cy"}


def test_a_file_system_without_access_lists_admits_nobody_or_everyone(centre):
    centre.up("/mnt/plain/store")
    centre.write("ann", "jet")
    assert centre.readers("jet") == set()
    assert "has no POSIX access lists" in centre.order("ann", "share", "jet").stderr
    centre.order("ann", "share", "jet", "--add", "everyone")
    assert centre.readers("jet") == PEOPLE
    centre.order("ann", "share", "jet", "--remove", "everyone")
    assert centre.readers("jet") == set()


def test_a_name_that_is_taken_again_has_none_of_its_former_readers(pool):
    def write(file, run):
        save(open_run(file, run=run), 0)
        pool.run("close", "jet", "--run", run)
        return (pool.store / "jet").stat().st_mode & 0o007

    assert write(pool.token("ann"), "1") == 0
    readers, token = ["everyone", "root", "daemon", "group:root"], pool.token("ann")
    with ThreadPoolExecutor() as threads:
        list(threads.map(lambda reader: run_tidepool("share", token, "jet", "--add", reader), readers))
    assert ", ".join(sorted(readers)) in pool.run("share", "jet").stdout
    (pool.store / "jet").rename(pool.dir / "first")
    assert write(pool.token("bo"), "2") == 0
    (pool.store / "jet").rename(pool.dir / "second")
    assert write(pool.file, "3") == pool.store.stat().st_mode & 0o007


def test_an_order_that_a_helper_comes_to_late_brings_no_reader_back(make_site):  # noqa: F811
    site = make_site(3)
    save(open_run(site.token("ann")), 0)
    slow = site.running()[0]
    slow.shim.set(Call.ANY_FILE, "jet/.owner", signal=signal.SIGSTOP)
    site.run("share", "jet", "--add", "everyone")
    assert slow.shim.has_struck()
    site.run("share", "jet", "--remove", "everyone")
    slow.shim.clear()
    slow.signal(signal.SIGCONT)
    assert "everyone" not in site.run("share", "jet").stdout


@pytest.mark.parametrize("kind", ["folder", "s3"])
def test_a_token_deletes_only_its_own_results_and_needs_no_store(make_pool, monkeypatch, kind):
    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, *(["--store", bucket.location] if kind == "s3" else []))
        ann, bo = pool.token("ann"), pool.token("bo")
        ann.write_text(ann.read_text().replace(f'"{pool.settings()["store"]}"', '"not-mounted"'))
        for file, name in (ann, "jet"), (pool.file, "common"):
            run = open_run(file, name)
            save(run, 0)
            save(run, 1)
            assert_published(pool.dir, [0, 1], name)
            assert "another user" in run_tidepool("rm", bo, name, "--before", 2, check=False).stderr
        for words, cause in ((["jet", "--all"], "still open"), (["jet"], "give one of"),
                             (["../common", "--all"], "no simulation"), (["", "--all"], "name"),
                             (["jet", "--run", "../common/0", "--before", 2], "no run")):
            assert cause in run_tidepool("rm", ann, *words, check=False).stderr
        rule = run_tidepool("expire", ann, "jet", "--keep-last", 57).stdout
        assert "another user" in run_tidepool("expire", bo, "jet", "--never", check=False).stderr
        assert "operator's" in run_tidepool("expire", ann, "--user", "ann", "--never", check=False).stderr
        assert "57" in rule and pool.run("expire", "jet").stdout == rule
        assert "Deleted 1 steps" in run_tidepool("rm", ann, "jet", "--before", 1).stdout
        assert_published(pool.dir, [1])
        run_tidepool("close", ann, "jet")
        run_tidepool("rm", ann, "jet", "--all")
        assert [(run["name"], run["steps"]) for run in json.loads(pool.run("ls", "--json").stdout)] == [
            ("common", [0, 1])]
        if kind == "s3":
            assert "bucket's policy" in run_tidepool("share", ann, check=False).stderr
        pool.kill()


def test_a_shard_that_is_added_keeps_its_files_private(centre):
    centre.up(SHARDS)
    centre.write("ann", "jet")
    centre.order("ann", "share", "jet", "--add", "bo")
    centre.operate("shards", "add", "/mnt/home/d")
    centre.roots.append("/mnt/home/d")
    for run in range(1, 40):
        centre.write("ann", "jet", run=str(run))
        if centre.run("service", "test", "-d", "/mnt/home/d/jet", check=False).returncode == 0:
            break
    else:
        pytest.fail("no file went to the added shard")
    assert centre.readers("jet") == {"ann", "bo"}
    for shard in 1, 2:
        centre.operate("shards", "retire", shard)
    assert centre.readers("jet") == {"ann", "bo"}
    assert centre.read("bo", "fsck", "jet").returncode == 0
