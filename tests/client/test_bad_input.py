"""Bad input gets a permanent error that names the cause, and never becomes a result."""

import numpy as np
import pytest

import tidepool
from support.build import ROOT, run_program
from support.processes import wait_until
from support.writing import noise, published, save
from tidepool import Field

HALF = noise((2, 4, 4))
RHO = dict(shape=(4, 4, 4), dtype="float32", blocks=2, abs_error=1e-3)
GOOD = dict(step=100, field="rho", block=0, start=(0, 0, 0), data=HALF)


@pytest.fixture
def client(shared_pool):
    with tidepool.connect(shared_pool.file) as connection:
        yield connection


@pytest.mark.parametrize("verb", ["send", "put"])
@pytest.mark.parametrize("change, cause", [
    (dict(start=(3, 0, 0)), "outside the domain"),
    (dict(start=(0, -1, 0)), "outside the domain"),
    (dict(start=(2**63 - 1, 0, 0)), "outside the domain"),
    (dict(start=(2**64, 0, 0)), "64-bit integers"),
    (dict(start=(0.5, 0, 0)), "64-bit integers"),
    (dict(start=(0, 0)), "start has 2 numbers"),
    (dict(data=noise((2, 4, 5))), "outside the domain"),
    (dict(data=HALF.ravel()), "has 3 dimensions, but the block has 1"),
    (dict(data=HALF[None]), "has 3 dimensions, but the block has 4"),
    (dict(data=HALF.astype("float64")), "is float32, but the block is float64"),
    (dict(data=HALF[:0].astype("float64")), "is float32, but the block is float64"),
    (dict(data=HALF.astype("int32")), "is float32, but the block is int32"),
    (dict(data=HALF.astype(">f4")), "byte order"),
    (dict(data=None), "the block is object"),
    (dict(step=50), "step 50 is not declared"),
    (dict(step=120), "step 120 is not declared"),
    (dict(step=150, field="rare"), "not due in step 150"),
    (dict(field="pressure"), "'pressure' (was|is) not declared"),
    (dict(block=2), "block 2 is not declared"),
    (dict(block=-1), "block -1 is not declared"),
    (dict(block=2**32), "is not declared"),
    (dict(time=float("nan")), "must be finite"),
    (dict(cycle=2**63), "cycle"),
])
def test_a_bad_block_is_refused_at_once(client, verb, change, cause):
    sim = client.open("bad", first_step=100, step_stride=50,
                      fields={"rho": Field(**RHO), "rare": Field(**RHO, every=2)})
    with pytest.raises(tidepool.InvalidBlock, match=cause):
        getattr(sim, verb)(**{**GOOD, **change})


def test_an_oversized_block_is_refused_before_it_is_copied(client):
    sim = client.open("huge", fields={"rho": Field((4096,) * 3, "float32", blocks=8192, lossless=True)})
    with pytest.raises(tidepool.InvalidBlock, match="limit"):
        sim.put(0, "rho", 0, (0, 0, 0), np.broadcast_to(np.float32(1), (4096,) * 3))


@pytest.mark.parametrize("change, cause", [
    (dict(abs_error=None), "exactly one of"),
    (dict(rel_error=1e-3), "exactly one of"),
    (dict(lossless=True), "exactly one of"),
    (dict(abs_error=-1.0), "negative"),
    (dict(abs_error=float("nan")), "finite"),
    (dict(dtype="float16"), "float16"),
    (dict(dtype=None), "dtype"),
    (dict(shape=(4, 0, 4)), "size is 0"),
    (dict(shape=(2,) * 6), "6 dimensions"),
    (dict(blocks=0), "blocks"),
    (dict(blocks=2**32 + 2), "blocks"),
    (dict(every=0), "every"),
    (dict(codec="zfp"), "codec"),
    (dict(spacing=(1, 2)), "spacing"),
])
def test_a_bad_field_is_refused(client, change, cause):
    with pytest.raises(tidepool.Invalid, match=f"rho.*{cause}"):
        client.open("refused", fields={"rho": Field(**{**RHO, **change})})


@pytest.mark.parametrize("name", ["", "a\nb", "a\0b", "x" * 1000])
def test_a_bad_name_is_refused(client, name):
    with pytest.raises(tidepool.Invalid):
        client.open(name, fields={"rho": Field(**RHO)})


def test_a_missing_pool_file_is_named(tmp_path):
    with pytest.raises(tidepool.NotFound, match="nowhere.toml"):
        tidepool.connect(tmp_path / "nowhere.toml")


def test_another_declaration_is_shown_with_its_difference(shared_pool, client):
    client.open("twice", fields={"rho": Field(**RHO)})
    for connection in client, tidepool.connect(shared_pool.file):
        with pytest.raises(tidepool.Conflict, match=r"rho.*0\.001.*0\.5"):
            connection.open("twice", fields={"rho": Field(**{**RHO, "abs_error": 0.5})})


def test_other_values_under_a_saved_identifier_conflict(shared_pool, client):
    sim = client.open("conflict", fields={"rho": Field(**RHO)})
    for block in 0, 1:  # The second round comes after the step is published.
        save(sim, 0, "rho", block, (2 * block, 0, 0), HALF)
        if block == 1:
            assert np.abs(published(shared_pool, "conflict", 0)["rho"][:2] - HALF).max() <= 1e-3
        save(sim, 0, "rho", 0, (0, 0, 0), HALF)
        for start, data in ((0, 0, 0), HALF + 1), ((1, 0, 0), HALF):
            with pytest.raises(tidepool.Conflict):
                save(sim, 0, "rho", 0, start, data)


@pytest.mark.parametrize("name, second, planes", [("overlap", 1, 2), ("hole", 3, 1)])
def test_boxes_that_do_not_tile_are_reported_not_published(shared_pool, client, name, second, planes):
    sim = client.open(name, fields={"rho": Field(**RHO)})
    save(sim, 0, "rho", 0, (0, 0, 0), HALF)
    save(sim, 0, "rho", 1, (second, 0, 0), HALF[:planes])

    def reported():
        run, = (run for run in shared_pool.status()["simulations"] if run["name"] == name)
        return [step for step in run.get("unpublished", []) if step["problem"]]

    step, = wait_until(reported, what="status to show the problem")
    assert (step["step"], step["saved"]) == (0, 2)
    assert name in step["problem"]
    if name == "overlap":
        assert step["at_fault"] == {"rho": [0, 1]}
    assert step["problem"] in shared_pool.run("status").stdout
    assert tidepool.results(shared_pool.store)[name].steps() == []
    with pytest.raises(tidepool.InvalidBlock, match=name):
        client.close()


def test_cpp_refuses_an_attribute_that_int64_cannot_hold(tmp_path):
    (tmp_path / "wide.cpp").write_text("""
#include <tidepool/tidepool.hpp>
bool is_taken(const auto& value) try {
  tidepool::Attribute attribute(value);
  return true;
} catch (const tidepool::Error&) {
  return false;
}
int main() {
  const uint64_t most = INT64_MAX;
  return !is_taken(most) || !is_taken(INT64_MIN) || !is_taken(true) || is_taken(most + 1) ||
         is_taken(std::vector{most, most + 1});
}""")
    run_program("c++", "-std=c++20", f"-I{ROOT}/include", "wide.cpp", cwd=tmp_path)
    run_program(tmp_path / "a.out")
