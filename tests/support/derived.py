"""What derived fields should be, by NumPy."""

import numpy as np

FUNCTIONS = ("abs sqrt exp expm1 log log1p log2 log10 cbrt sin cos tan arcsin arccos arctan sinh cosh tanh "
             "floor ceil round sign arctan2 hypot minimum maximum clip where isnan isfinite pi nan").split()


def slope(values, axis, points, is_periodic):
    """`points` is the spacing, or the coordinates."""
    if values.shape[axis] == 1:
        return values - values
    if not is_periodic:
        return np.gradient(values, points, axis=axis)
    if np.ndim(points):
        seam = (points[1] - points[0] + (points[-1] - points[-2])) / 2
        points = np.r_[points[0] - seam, points, points[-1] + seam]
    around = np.concatenate([values.take([-1], axis), values, values.take([0], axis)], axis)
    return np.gradient(around, points, axis=axis).take(range(1, values.shape[axis] + 1), axis)


def reference(text, fields, grid=(1, 1, 1), periodic=(False, False, False)):
    """`grid` and `periodic` end with the entries for x."""
    fields = {name: np.asarray(values, "float64") for name, values in fields.items()}
    shape = max((values.shape for values in fields.values()), key=lambda shape: (np.prod(shape), len(shape)))

    def along(direction, values):
        axis = -1 - direction
        return slope(np.broadcast_to(values, shape), axis, grid[axis], periodic[axis])

    def curl(direction, vector):
        one, other = (direction + 1) % 3, (direction + 2) % 3
        return along(one, vector[other]) - along(other, vector[one])

    def qcriterion(*vector):
        gradient = np.array([[along(j, part) for j in range(len(vector))] for part in vector])
        strain, spin = (gradient + gradient.swapaxes(0, 1)) / 2, (gradient - gradient.swapaxes(0, 1)) / 2
        return ((spin**2).sum((0, 1)) - (strain**2).sum((0, 1))) / 2

    names = {name: getattr(np, name) for name in FUNCTIONS} | {
        "divergence": lambda *vector: sum(along(j, part) for j, part in enumerate(vector)),
        "vorticity": lambda *vector: curl(2, vector) if len(vector) == 2 else
        np.sqrt(sum(curl(j, vector)**2 for j in range(3))), "qcriterion": qcriterion}
    for direction, letter in enumerate("xyz"):
        names[f"dd{letter}"] = lambda values, direction=direction: along(direction, values)
        names[f"vorticity_{letter}"] = lambda *vector, direction=direction: curl(direction, vector)
    with np.errstate(all="ignore"):
        return np.asarray(eval(text, names | fields), "float64")


def check_derived(field, expected, slack=1e-10):
    """It is within its stated bound, but for `slack` of the largest value for the rounding of doubles."""
    values, is_finite = field[...].astype("float64"), np.isfinite(expected)
    assert values.shape == expected.shape
    np.testing.assert_array_equal(np.isfinite(values), is_finite)
    values, expected = values[is_finite], expected[is_finite]
    allowed = field.info.error * (abs(expected) if field.info.bound == "pointwise" else 1)
    assert (abs(values - expected) <= allowed + slack * max(1, abs(expected).max(initial=0))).all()
