"""A reader that follows a run falls behind the deletion of its steps."""

import pytest

import tidepool

NUMBERS = [0, 7, 19, 20, 44, 51, 80, 93]
KINDS = pytest.mark.parametrize("kind", ["run", "timeline"])


@pytest.fixture
def name(request):
    return request.node.name[-70:].replace("[", "-").replace("]", "")


def write(pool, name, numbers, run="a", kept=(), windows=False, **options):
    """With `windows`, the steps that are not `kept` are dropped."""
    with tidepool.connect(pool.file) as client:
        sim = client.open(name, run, writer=0, writers=1, **options)
        for number in numbers:
            with sim.step(number) as step:
                wishes = {"mean_over": 2, "drop_snapshots": number not in kept} if windows else {}
                step.put("x", 1.0, **wishes)
    pool.run("upkeep", name, "--run", run)


def follow(pool, name, kind, **options):
    results = tidepool.results(pool.store)
    series = results[name] if kind == "run" else results.timeline(name)
    return (step.number for step in series.follow(timeout=30, **options))


@KINDS
@pytest.mark.parametrize("is_closed", [False, True], ids=["open", "closed"])
def test_an_expired_step_is_an_error_unless_it_is_to_be_skipped(shared_pool, name, kind, is_closed):
    write(shared_pool, name, NUMBERS[:1], keep_last=2)
    strict, skipping = follow(shared_pool, name, kind), follow(shared_pool, name, kind, skip_deleted=True)
    assert next(strict) == next(skipping) == 0
    write(shared_pool, name, NUMBERS[1:], keep_last=2)
    if is_closed:
        shared_pool.run("close", name)
    assert [next(skipping), next(skipping)] == [80, 93]
    with pytest.raises(tidepool.NotFound, match="step 7 .* skip_deleted"):
        next(strict)
    with pytest.raises(tidepool.NotFound, match="step 0 "):  # It has started too late.
        next(follow(shared_pool, name, kind))
    assert next(follow(shared_pool, name, kind, start=52)) == 80


@KINDS
def test_a_step_that_is_deleted_after_the_reader_began_is_an_error(shared_pool, name, kind):
    write(shared_pool, name, NUMBERS)
    following = follow(shared_pool, name, kind)
    assert next(following) == 0
    shared_pool.run("rm", name, "--before", 20)
    with pytest.raises(KeyError, match="step 7 "):
        next(following)
    assert next(follow(shared_pool, name, kind)) == 20


def test_a_wait_gives_no_later_step_in_place_of_a_deleted_one(shared_pool, name):
    write(shared_pool, name, NUMBERS)
    shared_pool.run("rm", name, "--before", 20)
    run = tidepool.results(shared_pool.store)[name]
    assert run.wait(7, skip_deleted=True).number == 20
    with pytest.raises(KeyError, match="step 7 "):
        run.wait(7)


@KINDS
def test_dropped_snapshots_are_passed_over_but_not_a_deleted_step_among_them(shared_pool, name, kind):
    write(shared_pool, name, NUMBERS, kept=[0, 20, 80], windows=True)
    shared_pool.run("close", name)
    assert list(follow(shared_pool, name, kind)) == [0, 20, 80]
    following = follow(shared_pool, name, kind)
    assert next(following) == 0
    shared_pool.run("rm", name, "--before", 21)
    with pytest.raises(KeyError, match="step 20 "):
        next(following)


def test_a_timeline_does_not_miss_superseded_steps(shared_pool, name):
    write(shared_pool, name, NUMBERS[:1])
    following = follow(shared_pool, name, "timeline")
    assert next(following) == 0
    write(shared_pool, name, NUMBERS[1:])
    write(shared_pool, name, [7, 8], run="b")
    shared_pool.run("rm", name, "--run", "a", "--before", 50)
    shared_pool.run("close", name, "--run", "b")
    assert list(following) == [7, 8]


def test_a_timeline_misses_the_steps_of_a_run_that_has_gone_as_a_whole(shared_pool, name):
    write(shared_pool, name, NUMBERS[:1])
    following = follow(shared_pool, name, "timeline")
    assert next(following) == 0
    write(shared_pool, name, NUMBERS[1:3])
    write(shared_pool, name, NUMBERS[3:], run="b")
    shared_pool.run("close", name, "--run", "a")
    shared_pool.run("rm", name, "--run", "a", "--all")
    with pytest.raises(KeyError, match="step 7 "):
        next(following)
