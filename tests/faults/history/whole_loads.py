"""Loads of whole steps. To the record and the checker, all that a writer has in a step is one block.

They count steps 0, 1, 2 as ever. The pool is given irregular numbers.
"""

import collections
import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from faults.history.workload import BOUND, Load

MORE_THAN_A_PART = 2_400_000  # Cells.


class Place(NamedTuple):
    """Of one array. A writer's are sorted."""

    name: str
    level: int
    start: tuple
    lengths: tuple
    shape: tuple  # Of its field on that level. A scalar has no axes.

    @property
    def cells(self):
        return tuple(slice(first, first + length) for first, length in zip(self.start, self.lengths))


@dataclass(frozen=True)
class WholeLoad(Load):
    plugins: tuple = ()  # For every field of boxes.

    def places(self, step, block):
        raise NotImplementedError

    def program(self, arguments):
        return ["faults.history.writers", arguments, type(self).__name__]

    def number(self, step):
        return 10 * step + step * step % 7

    def step_of(self, number):
        return number // 10

    def size(self, step, block):
        return sum(math.prod(place.lengths) for place in self.places(step, block))

    def result_shape(self, step):
        return (sum(self.size(step, block) for block in range(self.ranks)),)

    def share(self, step, block):
        first = sum(self.size(step, earlier) for earlier in range(block))
        return slice(first, first + self.size(step, block))

    def values(self, step, block, variant):
        return self.generator(step, block, variant).random(self.size(step, block), np.float32)

    def cut(self, step, blocks, values):
        """Each place of these writers, with its share of their values."""
        for place in (place for block in blocks for place in self.places(step, block)):
            own, values = np.split(values, [math.prod(place.lengths)])
            yield place, own.reshape(place.lengths)

    def read(self, step, published):
        places = [place for block in range(self.ranks) for place in self.places(step, block)]
        fields = {(name, level): field.level(level)
                  for name, field in published.items() for level in field.levels}
        arrays = {key: np.asarray(field[...]) for key, field in fields.items()}
        shapes = {place[:2]: place.shape for place in places}
        if {key: array.shape for key, array in arrays.items()} != shapes:
            raise KeyError(f"it has other fields or shapes than were sent: {sorted(fields)}")
        values = np.concatenate([arrays[place[:2]][place.cells].ravel() for place in places])
        if sum(np.isfinite(array).sum() for array in arrays.values()) > np.isfinite(values).sum():
            raise KeyError("it has values outside the boxes that were sent")
        for key in (key for key, field in fields.items() if field.kind == "boxes"):
            self.check_plugins(arrays[key], fields[key].analysis)
        return values, {key: field.analysis for key, field in fields.items()}

    def check_plugins(self, array, analysis):
        for report in (analysis["plugins"][name] for name in self.plugins):
            means = np.ma.masked_invalid(array).mean(axis=(1, 2), dtype=float).filled(np.nan)
            if not np.allclose(np.array(report["result"]["mean"], float), means, equal_nan=True):
                raise KeyError(f"a plug-in has not reported the means of its layers: {report}")

    def analysed(self, step, raw, analysis):
        fields = collections.defaultdict(list)
        for place, values in self.cut(step, range(self.ranks), raw):
            fields[place[:2]].append(values.ravel())
        return [(np.concatenate(arrays), analysis[key]) for key, arrays in fields.items()]

    def salvaged(self, entry, folder):
        ended = set(range(self.ranks)) - {each["writer"] for each in entry["missing"] + entry["unconfirmed"]}
        arrays = sorted((line for line in entry["blocks"] if "file" in line),
                        key=lambda line: (line["field"], line["level"], line["start"]))
        return {writer: np.concatenate([np.load(folder / line["file"]).ravel()
                                        for line in arrays if line["writer"] == writer] or [[]])
                for writer in ended}

    def put(self, attempt, step, block, variant):
        tables = collections.defaultdict(dict)
        for place, values in self.cut(step, [block], self.values(step, block, variant)):
            table, _, column = place.name.rpartition("/")
            if table:
                tables[table][column] = values
            elif place.shape:
                attempt.put(place.name, values, place.start, place.shape, place.level, abs_error=BOUND,
                            plugins=self.plugins)
            else:
                attempt.put(place.name, values[()])
        for table, columns in tables.items():
            attempt.append(table, columns, abs_error=BOUND)


class ManyFields(WholeLoad):
    """Fields that come and go, and a scalar from each writer in turn."""

    def places(self, step, block):
        boxes = [Place(f"f{n:02}", 0, (self.planes(block).start, 0, 0), tuple(self.block_shape), self.shape)
                 for n in range(step % 3, 40 + step % 5)]
        return [Place("dt", 0, (), (), ())] * (block == step % self.ranks) + boxes


class Amr(WholeLoad):
    """Boxes are dealt anew in each step. The last writer alone has the finest level, and one has nothing."""

    def places(self, step, block):
        deal, places = np.random.default_rng(step), []
        working = [writer for writer in range(self.ranks) if writer != step % (self.ranks - 1)]
        for level, count in enumerate([8, deal.integers(1, 30), deal.integers(1, 10)]):
            grid = (2 << level,) * 3
            corners = np.unravel_index(deal.choice(math.prod(grid), count, replace=False), grid)
            turns = (deal.random(count) ** 2 * len(working)).astype(int) if level < 2 else [-1] * count
            places += [Place(name, level, self.in_cells(corner), tuple(self.block_shape), self.in_cells(grid))
                       for corner, turn in zip(zip(*corners), turns) if working[turn] == block
                       for name in ("energy", "rho")]
        return sorted(places)

    def in_cells(self, boxes):
        return tuple(np.multiply(boxes, self.block_shape).tolist())


class Particles(WholeLoad):
    """Any number of rows, or none. In every fourth step one writer has more than a part takes."""

    def places(self, step, block):
        rows = np.random.default_rng(step).integers(1, 3000, self.ranks).tolist()
        rows[(step + 1) % self.ranks] = 0
        if step % 4 == 0:
            rows[step % self.ranks] = MORE_THAN_A_PART // 2
        return [Place(f"ions/{column}", 0, (sum(rows[:block]),), (rows[block],), (sum(rows),))
                for column in "vx" if rows[block]]


MANY_FIELDS = ManyFields("fields", ranks=4, block_shape=(2, 8, 8), period_s=0.25)
AMR = Amr("amr", ranks=6, block_shape=(4, 4, 4), period_s=0.25)
PARTICLES = Particles("particles", ranks=3, block_shape=(), period_s=0.25)
