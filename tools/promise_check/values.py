"""What writers send. The values follow from their place and version, so the record need not hold them.

A *unit* is what one answer speaks of: a declared block, or one writer's whole step. Its key is
(index of the step, field, block), or (index, "", writer). A writer changes a unit's *version* after BUSY,
and to provoke conflicts. The cells of version v lie between 4v + 1 and 4v + 3.
"""

import functools
import zlib
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from drills import Run

Array = NDArray[Any]
Key = tuple[int, str, int]
VERSIONS = 12  # Those that writers try to save. The next two must never be published.
CONFLICTING, ABANDONED = VERSIONS, VERSIONS + 1
FIRST_STEP, STRIDE = 7, 5
SLOPE, SLOPE_ERROR = "2 * {0} + ddz({0})", 1e-4  # The derivative crosses the borders of blocks.


@dataclass(frozen=True)
class Box:
    field: str
    data: Array
    row: int | None  # Where it starts on the first axis. None for rows that are appended to a table.
    rows_in_field: int
    options: dict[str, Any]


def step_number(index: int) -> int:
    return FIRST_STEP + STRIDE * index


def step_index(number: int) -> int:
    return (number - FIRST_STEP) // STRIDE


def keys(run: Run, index: int) -> list[Key]:
    if not run.fields:
        return [(index, "", writer) for writer in range(len(run.writers))]
    return [(index, name, block) for name, field in run.fields.items() for block in range(field.blocks)]


def is_loud(index: int) -> bool:
    return index % 3 == 0


@functools.cache
def _pattern(side: int) -> Array:
    """Smooth with some noise, so that a tighter coding gains."""
    z, y, x = np.ogrid[:384, :side, :side]
    smooth = np.float32(0.2) * np.sin(z / 9 + y / 7).astype("f4") * np.cos(x / 5 - z / 13).astype("f4")
    return 1.3 + smooth + np.random.default_rng(side).random(smooth.shape, "f4") * np.float32(0.1)


def _cells(identity: object, version: int, rows: int, side: int, dtype: str) -> Array:
    seed = zlib.crc32(repr((identity, version)).encode())
    cells = _pattern(side)[seed % 128:][:rows] + np.float32(4 * version + seed // 128 % 1000 / 1000)
    return (cells * 1e6 if dtype == "int32" else cells).astype(dtype, copy=False)


def version_of(cell: Any) -> int:
    return int(cell / (4e6 if isinstance(cell, np.integer) else 4)) if np.isfinite(cell) else -1


def boxes(run: Run, key: Key, version: int) -> list[Box]:
    index, name, unit = key
    if run.fields:
        field = run.fields[name]
        data = _cells((run.name, key), version, field.rows, field.side, field.dtype)
        return [Box(name, data, unit * field.rows, field.blocks * field.rows, field.options)]

    def cells(name: str, rows: int, side: int, dtype: str = "float32") -> Array:
        return _cells((run.name, key, name), version, rows, side, dtype)

    writers, rows = len(run.writers), 2 + index % 5
    made = [Box(f"tag{unit}", cells("tag", 1, 2), 0, 1, run.window_options(f"tag{unit}")),
            Box("loud", np.full((1, 1, 1), is_loud(index), "float32"), unit, writers, {}),
            Box("rho", cells("rho", rows, 32), unit * rows, writers * rows, {"abs_error": 1e-3}),
            Box("ions/x", cells("x", 1 + (index + version) % 40, 16, "float64").ravel(), None, 0, {})]
    if version % 2:
        made.append(Box(f"odd{unit}", cells("odd", 1, 4, "int32"), 0, 1, {}))
    if run.large_rows and index % writers == unit:
        made.append(Box("large", cells("large", run.large_rows, 128), 0, run.large_rows, {"abs_error": 1e-3}))
    return made
