"""What peer.py writes. Each field is cut into `blocks` equal shares along its first axis."""

import argparse
import ctypes
from abc import ABC, abstractmethod
from collections.abc import Callable
from functools import cached_property, partial
from typing import Any, NamedTuple

import numpy as np


class Slab(NamedTuple):
    """The cells of one call."""

    field: str
    start: list[int]
    lengths: list[int]


class Load(ABC):
    def __init__(self, options: argparse.Namespace, fields: int, block: list[int],
                 planes_a_call: int) -> None:
        self.blocks = options.writers * options.blocks_each
        self.fields = [f"v{field}" for field in range(fields)]
        self.planes, *self.plane = block
        self.planes_a_call = planes_a_call
        self.shape = [self.blocks * self.planes, *self.plane]

    def slabs(self, block: int) -> list[Slab]:
        end = (block + 1) * self.planes
        return [Slab(field, [first, 0, 0], [min(self.planes_a_call, end - first), *self.plane])
                for field in self.fields for first in range(end - self.planes, end, self.planes_a_call)]

    @abstractmethod
    def values(self, step: int, slab: Slab) -> Any:
        ...


class Turbulence(Load):
    """The generator's blocks of 8 MiB."""

    SIDE = 128

    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__(options, 1, [self.SIDE] * 3, self.SIDE)
        self.library = ctypes.CDLL(options.field_library)

    def values(self, step: int, slab: Slab) -> Any:
        array = np.empty(slab.lengths, "float32")
        start = (ctypes.c_uint64 * 3)(*slab.start)
        self.library.bench_fill(ctypes.c_uint64(step), start, ctypes.c_uint64(self.SIDE), array.ctypes)
        return array


class Waves(Load):
    """The whole steps of bench/steps/steps_bench.cpp. A block is one writer's share."""

    @cached_property
    def share(self) -> dict[str, Any]:
        y, x = np.ogrid[:self.plane[0], :self.plane[1]]
        planes = np.empty([len(self.fields) * self.planes, *self.plane], "float32")
        for z, plane in enumerate(planes):
            plane[...] = np.sin(0.11 * z + 0.07 * y + 0.05 * x)
        return dict(zip(self.fields, np.split(planes, len(self.fields))))

    def values(self, step: int, slab: Slab) -> Any:
        return self.share[slab.field][slab.start[0] % self.planes:][:slab.lengths[0]]


LOADS: dict[str, Callable[[argparse.Namespace], Load]] = {
    "blocks": Turbulence,
    "fields": partial(Waves, fields=500, block=[4, 16, 16], planes_a_call=4),
    "calls": partial(Waves, fields=1, block=[2784, 256, 256], planes_a_call=763),
}
