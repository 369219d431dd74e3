"""A nodal box is salvaged with the last layers that its missing neighbours would have repeated."""

import json

import numpy as np
import pytest

import tidepool
from support.writing import noise, published, save

CASES = {"exact": ((5, 4), {"lossless": True}),
         "relative": ((70, 65, 66), {"rel_error": 1e-4}),
         "narrowed": ((2, 4, 3, 5), {"abs_error": 1e-3, "as_float32": True}),
         "cut": ((130, 100, 101), {"abs_error": 1e-3})}


@pytest.mark.parametrize("way", ["whole", "rank", "helper", "send"])
def test_a_box_comes_out_as_it_was_sent(shared_pool, tmp_path, way):
    sent, fields = {}, {}
    for name, (shape, options) in CASES.items():
        sent[name] = np.asfortranarray(noise(shape, "float64"))
        sent[name][..., -1] += 5000  # A rim must not widen a relative bound, nor escape that of a float32.
        fields[name] = {"shape": tuple(np.add(shape, 2)), "nodal": (False, True, True, True)[-len(shape):],
                        **options}
    with tidepool.connect(shared_pool.file, encode="helper" if way == "helper" else "rank") as client:
        if way == "whole":
            with client.open(way, "0", writer=0, writers=2).step(0) as step:
                for name, values in sent.items():
                    step.put(name, values, (0,) * values.ndim, **fields[name])
        else:
            sim = client.open(way, "0", fields={name: tidepool.Field(dtype="float64", blocks=2, **options)
                                                for name, options in fields.items()})
            for name, values in sent.items():
                block = (0, name, 0, (0,) * values.ndim, values)
                save(sim, *block) if way == "send" else sim.put(*block)
    shared_pool.run("close", way)
    shared_pool.run("salvage", way, tmp_path / "out")
    found = {name: np.full(values.shape, np.nan) for name, values in sent.items()}
    for line in json.loads((tmp_path / "out/index.json").read_text())["steps"][0]["blocks"]:
        box = tuple(slice(first, first + length) for first, length in zip(line["start"], line["shape"]))
        found[line["field"]][box] = np.load(tmp_path / "out" / line["file"])
    for name, values in sent.items():
        assert abs(found[name] - values).max() <= (0 if name == "exact" else 1e-3), name


def test_a_rim_is_no_part_of_a_published_step(shared_pool):
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("blocks", fields={"a": tidepool.Field((7,), "int64", 3, nodal=True)})
        with client.open("complete", writer=0, writers=1).step(0) as step:
            for block, values in enumerate(np.array([[0, 1, 99], [2, 3, 99], [4, 5, 6]])):
                sim.put(0, "a", block, (2 * block,), values)
                for name in "ab":
                    step.put(name, values, (2 * block,), (7,), nodal=True)
    for field in published(shared_pool, "blocks", 0)["a"], *published(shared_pool, "complete", 0).values():
        assert (list(field[...]), field.analysis["count"], field.analysis["max"]) == (list(range(7)), 7, 6)
