"""What a simulation declares, and its translation for the C interface."""

import ctypes
import dataclasses
import datetime
import numbers
import operator
from collections.abc import Mapping, Sequence
from typing import Any, Optional

import numpy as np

from . import _writing_abi as abi
from ._library import c_string
from .errors import Invalid

DTYPES: dict[Any, int] = {np.dtype(name): number for number, name in enumerate(
    ["float32", "float64", "int8", "uint8", "int16", "uint16", "int32", "uint32", "int64", "uint64",
     "bool", "complex64", "complex128"])}
MAX_AXES = 5
MAX_COMPONENTS = 64


@dataclasses.dataclass(frozen=True)
class Field:
    """One field of a simulation. Give exactly one of the three errors, or lossless=True. Integers need none.

    shape            the whole field, with one to five axes
    dtype            "float32", "float64", "int8" to "uint64", "bool", "complex64" or "complex128"
    blocks           how many blocks make up one step
    abs_error        |stored - value| <= abs_error
    fill_value       marks cells with no data, which come back exactly and are not analysed
    features_above   find the connected regions above this value
    rel_error        the same bound, as a share of the range of the step's valid cells
    pointwise_error  the same bound, as a share of each cell's own magnitude
    codec            "fast", "small", "wave" or "best"
    every            the field is in every n-th step, counting from the first
    holes            whether blocks may leave cells uncovered
    origin, spacing  the grid, with one number for each axis
    pictures         whether to draw each step
    plugins          analyses to run, by name
    components       values in a cell, such as 3 for a velocity; a block has them as its last axis
    static           whether it is sent in the first step alone, and read in every step
    axes             a name for each axis; a static 1D field that has an axis's name holds its coordinates
    attributes       texts, numbers or lists of either by name, for readers and exports
    as_float32       store float64 or complex128 in single precision; the rounding counts towards the bound
    nodal            whether a box's last layer is also its neighbour's first: True, or one for each axis
    periodic         whether features wrap around the domain: True, or one for each axis
    mean_over, variance_over, min_over, max_over
                     the pool publishes this of each cell for every N steps, as the simulation NAME.overN
    drop_snapshots   whether a step may be deleted once its windows are published; all its fields must say so
    """

    shape: Sequence[int]
    dtype: Any
    blocks: int
    abs_error: Optional[float] = None
    fill_value: Optional[float] = None
    features_above: Optional[float] = None
    _: dataclasses.KW_ONLY
    rel_error: Optional[float] = None
    pointwise_error: Optional[float] = None
    lossless: bool = False
    codec: str = "fast"
    every: int = 1
    holes: bool = False
    units: str = ""
    origin: Optional[Sequence[float]] = None
    spacing: Optional[Sequence[float]] = None
    pictures: bool = False
    plugins: Sequence[str] = ()
    components: int = 1
    static: bool = False
    axes: Optional[Sequence[str]] = None
    attributes: Optional[Mapping[str, Any]] = dataclasses.field(default=None, hash=False)
    as_float32: bool = False
    nodal: bool | Sequence[bool] = False
    periodic: bool | Sequence[bool] = False
    mean_over: Optional[int] = None
    variance_over: Optional[int] = None
    min_over: Optional[int] = None
    max_over: Optional[int] = None
    drop_snapshots: bool = False


@dataclasses.dataclass(frozen=True)
class Derived:
    """A field that the pool computes from each step, and publishes as the simulation NAME.derived.

    expression  over the run's fields and scalars, such as "0.5 * (u**2 + v**2)" or "qcriterion(u, v, w)"
    store       with False, only its analyses are kept

    The other options are those of Field. With none of the three errors, it is lossless.
    """

    expression: str
    _: dataclasses.KW_ONLY
    abs_error: Optional[float] = None
    rel_error: Optional[float] = None
    pointwise_error: Optional[float] = None
    lossless: bool = False
    codec: str = "fast"
    units: str = ""
    features_above: Optional[float] = None
    pictures: bool = False
    plugins: Sequence[str] = ()
    attributes: Optional[Mapping[str, Any]] = dataclasses.field(default=None, hash=False)
    mean_over: Optional[int] = None
    variance_over: Optional[int] = None
    min_over: Optional[int] = None
    max_over: Optional[int] = None
    drop_snapshots: bool = False
    store: bool = True


def integer(what: str, value: int, lowest: int = -2**63) -> int:
    """`value` for an int64_t. ctypes would wrap a larger one around, and C takes some zeros for defaults."""
    if not hasattr(value, "__index__") or not lowest <= operator.index(value) < 2**63:
        raise Invalid(f"{what} is {value!r}, but must be an integer from {lowest} to 2**63 - 1")
    return operator.index(value)


def choice(what: str, value: Any, choices: Mapping[Any, int]) -> int:
    if value not in choices:
        raise Invalid(f"{what} is {value}, but must be one of {', '.join(map(str, choices))}")
    return choices[value]


def _per_axis(what: str, values: Optional[Sequence[Any]], field: Field, default: Any) -> tuple[Any, ...]:
    if values is None:
        return (default,) * len(field.shape)
    if len(values) != len(field.shape):
        raise Invalid(f"{what} has {len(values)} entries, but the shape has {len(field.shape)} axes")
    return tuple(values)


def _in_two(member: str, values: Sequence[Any]) -> dict[str, Any]:
    return {member: tuple(values[:3]), f"more_{member}": tuple(values[3:])}


def _axis_bits(what: str, field: Field) -> int:
    flags = getattr(field, what)
    if isinstance(flags, (int, np.bool_)):
        return -bool(flags)
    if any(isinstance(flag, str) for flag in _per_axis(what, flags, field, 0)):
        raise Invalid(f"{what} is {flags!r}, but must be True, or have True or False for each axis")
    return sum(bool(flag) << axis for axis, flag in enumerate(_per_axis(what, flags, field, 0)))


def _count(what: str, steps: Optional[int]) -> int:
    if isinstance(steps, bool):
        raise Invalid(f"{what} is {steps}, but must be a number of steps")
    return 0 if steps is None else integer(what, steps, 1)


def c_expiry(expire_after: float | datetime.timedelta | None, keep_last: Optional[int]) -> tuple[float, int]:
    seconds = expire_after.total_seconds() if isinstance(expire_after, datetime.timedelta) else expire_after
    is_number = isinstance(seconds, numbers.Real) and not isinstance(seconds, (bool, np.timedelta64))
    if seconds is not None and not (is_number and seconds > 0):
        raise Invalid(f"expire_after is {expire_after!r}, but must be seconds or a timedelta above zero")
    return float(seconds or 0), _count("keep_last", keep_last)


def _optional(value: Optional[float]) -> Any:
    return None if value is None else ctypes.pointer(ctypes.c_double(value))


def _bound(field: Field) -> dict[str, float]:
    """No members if the field states no bound, and several if it states several: the library refuses both."""
    errors = {name: getattr(field, name) for name in ("abs_error", "rel_error", "pointwise_error")}
    lossless = bool(field.lossless) or 0 in errors.values()
    return {"lossless": lossless, **{name: error for name, error in errors.items() if error is not None}}


def _c_attribute(name: str, value: Any) -> list[abi.Attribute]:
    items = np.atleast_1d(np.asarray(value, object))
    flat = [item.item() if isinstance(item, np.generic) else item for item in items]
    if flat and all(isinstance(item, str) for item in flat):
        return [abi.Attribute(c_string(name), text=c_string(text), count=len(flat)) for text in flat]
    if not flat or not all(isinstance(number, (int, float)) for number in flat):
        raise Invalid(f"attribute {name!r} must be text, a number or a list of either, but is {value!r:.80}")
    if any(isinstance(number, float) for number in flat):
        return [abi.Attribute(c_string(name), reals=(ctypes.c_double * len(flat))(*flat), count=len(flat))]
    integers = (ctypes.c_int64 * len(flat))(*(integer(f"attribute {name!r}", number) for number in flat))
    return [abi.Attribute(c_string(name), integers=integers, count=len(flat))]


def c_attributes(given: Optional[Mapping[str, Any]]) -> dict[str, Any]:
    described = [entry for name, value in (given or {}).items() for entry in _c_attribute(name, value)]
    return {"attributes": (abi.Attribute * len(described))(*described), "attribute_count": len(described)}


def c_field(name: str, field: Field, least_axes: int = 1) -> abi.Field:
    if not least_axes <= len(field.shape) <= MAX_AXES:
        raise Invalid(f"the shape has {len(field.shape)} dimensions, but must have 1 to {MAX_AXES}")
    if isinstance(field.plugins, str) or isinstance(field.axes, str):
        raise Invalid("plugins and axes must be lists of names")
    if integer("components", field.components, 1) > MAX_COMPONENTS:
        raise Invalid(f"it has {field.components} components, and the limit is {MAX_COMPONENTS}")
    if field.drop_snapshots not in (False, True):
        raise Invalid(f"drop_snapshots is {field.drop_snapshots!r}, but must be True or False")
    spacing = _per_axis("spacing", field.spacing, field, 1)
    if not all(spacing):
        raise Invalid("a spacing is zero")
    return abi.Field(
        struct_size=ctypes.sizeof(abi.Field), name=c_string(name),
        dtype=choice("dtype", None if field.dtype is None else np.dtype(field.dtype), DTYPES),
        dimensions=len(field.shape), as_float32=bool(field.as_float32), nodal=_axis_bits("nodal", field),
        periodic=_axis_bits("periodic", field), drop_snapshots=bool(field.drop_snapshots),
        **{option: _count(option, getattr(field, option)) for option in abi.WINDOWS},
        blocks=integer("blocks", field.blocks, 1), every=integer("every", field.every, 1),
        codec=choice("codec", field.codec, abi.CODECS), fill_value=_optional(field.fill_value),
        holes=bool(field.holes), pictures=bool(field.pictures), units=c_string(field.units),
        features_above=_optional(field.features_above),
        plugins=(ctypes.c_char_p * (len(field.plugins) + 1))(*map(c_string, field.plugins)),
        components=field.components, is_static=bool(field.static),
        **_in_two("shape", [integer("an axis's size", size, 1) for size in field.shape]),
        **_in_two("origin", _per_axis("origin", field.origin, field, 0)), **_in_two("spacing", spacing),
        **_in_two("axes", [c_string(axis) for axis in _per_axis("axes", field.axes, field, "")]),
        **c_attributes(field.attributes), **_bound(field))


def _c_derived(name: str, derived: Derived) -> abi.Field:
    if not isinstance(derived, Derived) or not isinstance(derived.expression, str):
        raise Invalid("it must be a tidepool.Derived, whose expression is a text")
    options = dict(vars(derived))
    expression, store = options.pop("expression"), options.pop("store")
    if store not in (False, True):
        raise Invalid(f"store is {store!r}, but must be True or False")
    field = c_field(name, Field((), "float32", 1, **options), least_axes=0)
    field.expression, field.analyses_only = c_string(expression), not store
    return field


def c_declaration(name: str, run: Optional[str], first_step: int, step_stride: int,
                  fields: Mapping[str, Field], attributes: Optional[Mapping[str, Any]],
                  writer: Optional[int], writers: Optional[int],
                  derive: Mapping[str, Derived]) -> abi.Declaration:
    if (writer is None) != (writers is None):
        raise Invalid("give both of writer and writers, or neither")
    if writers is not None and integer("writers", writers) == 0:  # To C that means a declared run.
        raise Invalid("writers is 0, but must be from 1 to 65536")
    converted = (abi.Field * (len(fields) + len(derive)))()
    given: list[tuple[str, Any]] = [*fields.items(), *derive.items()]
    for index, (field_name, field) in enumerate(given):
        try:
            is_sent = index < len(fields)
            if is_sent and isinstance(field, Derived):
                raise Invalid("give a Derived in `derive`")
            converted[index] = c_field(field_name, field) if is_sent else _c_derived(field_name, field)
        except (Invalid, TypeError) as error:
            raise Invalid(f'field "{field_name}": {error}') from None
    return abi.Declaration(
        struct_size=ctypes.sizeof(abi.Declaration), name=c_string(name),
        run=None if run is None else c_string(str(run)), first_step=integer("first_step", first_step),
        step_stride=integer("step_stride", step_stride, 1), fields=converted, field_count=len(converted),
        writer=integer("writer", writer or 0),
        writers=0 if writers is None else integer("writers", writers),
        **c_attributes(attributes))
