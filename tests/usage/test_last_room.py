"""One user, who has no quota, has taken all the room that they can get."""

import pytest

import tidepool
from faults.test_space import BLOCK, MIB, await_full_store, leaving_gaps, open_noise, send, small_disk
from support.bucket import serve_bucket
from support.processes import wait_until
from support.writing import noise
from usage.users import as_user


class Stopped(Exception):
    pass


def known(reason):
    return pytest.mark.xfail(strict=True, raises=Stopped, reason=reason)


@pytest.fixture
def disk(tmp_path):
    yield from small_disk(tmp_path / "small", 48 * MIB)


def is_refused_for_room(run, number):
    def answer():
        return "saved" if send(run, *divmod(number, 4)) else "staging space" in tidepool.last_error()
    return wait_until(answer, what="a block to be saved or to find no room") != "saved"


def take_all_room(run, first=0):
    """Returns the number of the block that was refused."""
    return next(number for number in range(first, 10_000) if is_refused_for_room(run, number))


def save_a_step(run):
    if any(is_refused_for_room(run, block) for block in range(4)):
        raise Stopped(tidepool.last_error())


def publish_a_step_of_another_user(pool, timeout=5):
    with leaving_gaps(as_user(pool, "bo")) as client:
        run = open_noise(client, "modest")
        save_a_step(run)
        try:
            tidepool.results(str(pool.dir))["modest"].wait(0, timeout=timeout)
        except tidepool.Timeout as error:
            raise Stopped from error


@known("no room is kept on S3, whose size cannot be seen")
def test_room_is_kept_in_a_bucket(make_pool, monkeypatch):
    with serve_bucket(monkeypatch) as bucket:
        bucket.quota = 48 * MIB
        pool = make_pool(3, "--store", bucket.location, "--staging-limit", 32 * MIB)
        try:
            with leaving_gaps(as_user(pool, "ann")) as ann:
                take_all_room(open_noise(ann))
                await_full_store(pool)
                publish_a_step_of_another_user(pool)
        finally:
            pool.kill()


def test_room_is_kept_on_a_small_staging_disk(disk, make_pool):
    pool = make_pool(0)
    pool.dir.mkdir()
    (pool.dir / "helpers").symlink_to(disk)
    pool.up(3)
    with leaving_gaps(as_user(pool, "ann")) as ann, leaving_gaps(as_user(pool, "bo")) as bo:
        large, modest = open_noise(ann), open_noise(bo, "modest")
        pool.store.rename(pool.dir / "away")
        take_all_room(large)
        save_a_step(modest)


def test_room_is_kept_on_a_small_disk_that_the_store_shares(disk, make_pool):
    pool = make_pool(0)
    pool.dir.mkdir()
    (disk / "helpers").mkdir()
    (pool.dir / "helpers").symlink_to(disk / "helpers")
    pool.up(3, "--store", disk / "store")
    try:
        with leaving_gaps(as_user(pool, "ann")) as ann, leaving_gaps(as_user(pool, "bo")) as bo:
            large, refused = open_noise(ann), 0
            tiny = bo.open("tiny", fields={"f": tidepool.Field((1,), "float32", 1, lossless=True)})
            for step in range(100):  # Each block that is stored frees its two copies.
                refused = take_all_room(large, refused)
                while not tiny.send(step, "f", block=0, start=(0,), data=noise((1,))):
                    if "staging space" in tidepool.last_error():
                        raise Stopped(tidepool.last_error())
    finally:
        pool.kill()


@pytest.fixture
def tight_pool(disk, make_pool):
    return make_pool(4, "--store", disk / "store", "--staging-limit", 32 * MIB)


def test_a_user_who_fills_the_store_within_a_report_leaves_room(tight_pool):
    with leaving_gaps(as_user(tight_pool, "ann")) as ann:
        take_all_room(open_noise(ann))
        await_full_store(tight_pool)
        publish_a_step_of_another_user(tight_pool, timeout=60)


def test_a_job_that_keeps_its_last_steps_goes_on_in_the_last_room(tight_pool):
    """What it has waiting on the helpers must not count against what it may store."""
    steps = 24
    with leaving_gaps(as_user(tight_pool, "ann")) as ann, leaving_gaps(as_user(tight_pool, "bo")) as bo:
        take_all_room(open_noise(ann))
        await_full_store(tight_pool)
        field = tidepool.Field(shape=BLOCK.shape, dtype="float32", blocks=1, lossless=True)
        run = bo.open("rolling", fields={"f": field}, keep_last=4)
        for step in range(steps):
            wait_until(lambda: send(run, step, 0), timeout=60, what=f"room for step {step}")
        tidepool.results(str(tight_pool.dir))["rolling"].wait(steps - 1, timeout=60)


def test_windows_leave_room_for_others(tight_pool):
    """They are all due when the run ends, by which time helpers know that the store is nearly full."""
    def windows_wait():
        return any("must wait: cannot write" in log.read_text() for log in tight_pool.dir.glob("logs/h*.log"))

    token = str(tight_pool.token("ann"))
    with tidepool.connect(token, wait_timeout=60) as ann:
        sim = ann.open("large", writer=0, writers=1)
        for number in range(20):
            with sim.step(number) as step:
                step.put("plain", noise((96, 64, 64)))
                step.put(f"f{number}", BLOCK, max_over=100 + number)
            tidepool.results(str(tight_pool.dir))["large"].wait(number, timeout=60)
    tight_pool.down()
    tight_pool.run("up")
    with tidepool.connect(token) as ann:
        ann.open("large", writer=0, writers=1).finish(19)
    wait_until(windows_wait, timeout=120, what="the windows to find no room")
    publish_a_step_of_another_user(tight_pool, timeout=60)
