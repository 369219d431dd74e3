"""Random expressions, grids and cuts. $TIDEPOOL_DERIVED_SEEDS sets how many."""

import os

import numpy as np
import pytest

import tidepool
from support.derived import check_derived, reference
from support.windows import closed_windows
from tidepool import Derived, Field

SMOOTH = ["sin({})", "cos({})", "tanh({})", "arctan({})", "exp(-abs({}))", "log1p(abs({}))", "-{}", "({})**2",
          "sqrt(1 + abs({}))", "(1 + abs({}))**-1.5", "({} + {})", "({} - {})", "({} * {})", "hypot({}, {})",
          "({} / (2 + cos({})))", "minimum({}, {})", "maximum({}, {})", "clip({}, -1, {})"]
# These jump, so they are only for the fields themselves, which both sides have to the last bit.
STEPPED = ["floor({})", "ceil({})", "round({})", "sign({})", "({} % 0.75)", "(1.0 * ({} > {}))", "cbrt({})",
           "(1.0 * (({} <= 0.5) & ~({} == {})))", "where(({} < 0) | ({} != {}), {}, 2)", "arctan2({}, {})",
           "(1.0 * isnan({}))", "log10(1 + abs({}))", "arcsin(clip({}, -1, 1))"]


def expression(random, rank, depth, derivatives=3):
    if depth == 0:
        form = random.choice(STEPPED) if random.random() < 0.3 else "{}"
        return form.format(*random.choice(["u", "v", "w", "u", "v", "profile", "dt"], form.count("{}")))
    if derivatives and random.random() < 0.5:
        forms = [f"dd{letter}({{}})" for letter in "xyz"[:rank]]
        for name in ["divergence", "vorticity", "qcriterion"] * (rank > 1):
            forms.append(f"{name}({', '.join(['{}'] * min(rank, 3))})")
        form = random.choice(forms + ["vorticity_x({}, {}, {})", "vorticity_y({}, {}, {})"] * (rank > 2))
        derivatives -= 1
    else:
        form = random.choice(SMOOTH)
    parts = [expression(random, rank, random.integers(depth), derivatives) for _ in range(form.count("{}"))]
    return form.format(*parts)


def cut(random, shape):
    """Slices that tile the shape: a regular grid of boxes, or boxes that are split at random."""
    boxes = [tuple(slice(0, size) for size in shape)]
    is_regular = random.random() < 0.5
    for _ in range(random.integers(7) if is_regular else random.integers(40)):
        axis = random.integers(len(shape))
        for box in list(boxes) if is_regular else [boxes[random.integers(len(boxes))]]:
            low, high = box[axis].start, box[axis].stop
            if high - low > 1:
                middle = (low + high) // 2 if is_regular else int(random.integers(low + 1, high))
                boxes.remove(box)
                halves = slice(low, middle), slice(middle, high)
                boxes += [(*box[:axis], half, *box[axis + 1:]) for half in halves]
    return boxes


def random_shape(random, cells):
    shares = random.dirichlet(np.full(random.choice([1, 2, 3, 3, 3, 4]), 2))
    return tuple(max(1, round(cells**share)) for share in shares)


@pytest.mark.parametrize("seed", range(int(os.environ.get("TIDEPOOL_DERIVED_SEEDS", 16))))
def test_random_expressions_cuts_and_grids(shared_pool, seed):
    random = np.random.default_rng(seed)
    shape = random_shape(random, [40, 5000, 100_000, 1_300_000][seed % 4])
    rank, names = len(shape), ("t", "z", "y", "x")[-len(shape):]
    spacing = tuple(random.choice([1, 0.3, -2.5], rank))
    periodic = tuple(name != "t" and random.random() < 0.4 for name in names)
    lines = {name: random.uniform(0.5, 1.5, size).cumsum() for name, size in zip(names, shape)
             if name != "t" and size <= 2**20 and random.random() < 0.4}
    spacing = tuple(1 if name in lines else step for name, step in zip(names, spacing))
    sent = {name: (3 * random.standard_normal(shape)).astype(random.choice(["f4", "f4", "f4", "f8", "i2"]))
            for name in "uvw"}
    if sent["v"].dtype.kind == "f" and random.random() < 0.3:
        sent["v"].flat[random.integers(sent["v"].size, size=3)] = np.nan
    options = {name: {"spacing": spacing, "periodic": periodic,
                      **({"abs_error": random.choice([0, 1e-2])} if sent[name].dtype.kind == "f" else {})}
               for name in sent}
    sent |= {"profile": random.standard_normal(shape[-1]), "dt": np.array([0.25]), **lines}
    options |= {"profile": {"lossless": True, "spacing": spacing[-1:]},
                "dt": {"lossless": True, "axes": ["one"]}}
    options |= {name: {"lossless": True, "static": True, "axes": [name]} for name in lines}
    cuts = {name: cut(random, values.shape) for name, values in sent.items()}
    bounds = [{}, {"abs_error": 1e-3}, {"rel_error": 1e-4}, {"pointwise_error": 1e-3}]
    derive = {f"d{at}": Derived(f"u + {expression(random, rank, 4)}", **bound)
              for at, bound in enumerate(bounds)}

    with tidepool.connect(shared_pool.file) as client:
        if random.random() < 0.5:
            sim = client.open(f"s{seed}", derive=derive, fields={
                name: Field(values.shape, values.dtype, len(cuts[name]), **options[name])
                for name, values in sent.items()})
            for name, values in sent.items():
                for number, box in enumerate(cuts[name]):
                    sim.put(0, name, number, [span.start for span in box], values[box])
        else:
            sim = client.open(f"s{seed}", writer=0, writers=1, derive=derive)
            with sim.step(0) as step:
                step.put("dt", sent.pop("dt").item())
                for name, values in sent.items():
                    for box in cuts[name]:
                        step.put(name, values[box], start=[span.start for span in box], shape=values.shape,
                                 **options[name])
        sim.finish(0)

    derived = closed_windows(shared_pool.store, f"s{seed}.derived")[0]
    source = tidepool.results(shared_pool.store)[f"s{seed}"][0]
    published = {name: source[name][...] for name in ("u", "v", "w", "profile", "dt")}
    grid = [lines.get(name, step) for name, step in zip(names, spacing)]
    for name, wish in derive.items():
        print(shape, periodic, list(lines), wish)
        check_derived(derived[name], reference(wish.expression, published, grid, periodic), slack=1e-9)
