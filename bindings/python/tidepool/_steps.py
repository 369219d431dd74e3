"""A writer's whole step."""

import ctypes
import pickle
import struct
from collections.abc import Mapping, Sequence
from typing import Any, Optional

import numpy as np

from . import _writing_abi as abi
from ._arrays import address_of, as_array, as_cells
from ._declaration import DTYPES, MAX_AXES, Field, c_attributes, c_field
from ._ending import is_success
from ._library import Outcome, Status, c_string, check, in_slices, outcome_of
from .errors import Invalid, InvalidBlock

_BOUNDS = frozenset(["abs_error", "rel_error", "pointwise_error", "lossless"])
_ZEROS = (0,) * MAX_AXES
_MAX_KEPT_FIELDS = 16384


class FieldCache:
    """Making a tidepool_field costs far more than a small put, and most puts repeat an earlier one's."""

    def __init__(self) -> None:
        self._latest: dict[tuple[Any, ...], tuple[bytes, abi.Field]] = {}

    def get(self, place: Any, name: str, dtype: Any, shape: Sequence[int],
            options: dict[str, Any]) -> abi.Field:
        """`place` is the level or the table."""
        if dtype not in DTYPES:
            order = "" if dtype.isnative else " in a foreign byte order"
            raise Invalid(f"its values are {dtype.name}{order}, but must be numbers or booleans, or one text")
        if options.get("attributes"):
            options["attributes"] = dict(options["attributes"])
        # The caller may change a list or an array in place between two puts.
        arguments = pickle.dumps((dtype.num, shape, options))
        known, field = self._latest.get((place, name), (None, None))
        if field is None or known != arguments:
            field = c_field(name, Field(shape, dtype, 1, **options), least_axes=0)
            if len(self._latest) == _MAX_KEPT_FIELDS:
                self._latest.clear()
            self._latest[place, name] = arguments, field
        return field


def _column_options(column: str, dtype: Any, options: Mapping[str, Any]) -> dict[str, Any]:
    """What is said of all columns applies to those that it can."""
    own = {name: value[column] for name, value in options.items()
           if isinstance(value, Mapping) and column in value}
    unfit = set(_BOUNDS if dtype.kind not in "fc" or _BOUNDS & own.keys() else ())
    if dtype not in (np.float64, np.complex128):
        unfit.add("as_float32")
    return own | {name: value for name, value in options.items()
                  if not isinstance(value, Mapping) and name not in unfit}


class StepWriter:
    """One writer's attempt at one step. Any thread may use it. Get one from Simulation.step().

    Leaving a `with` block submits the step, and an exception abandons it. So does any call that fails to add
    to it, since the step would lack something. It can then be begun again.
    """

    def __init__(self, number: int, handle: abi.Step, fields: FieldCache, wait_timeout: Optional[float],
                 owner: object):
        self.number = number
        self._handle = handle
        self._fields = fields
        self._wait_timeout = wait_timeout
        self._is_abandoned = False
        self._owner = owner  # It keeps the connection alive.

    def put(self, field: str, values: Any, start: Optional[Sequence[int]] = None,
            shape: Optional[Sequence[int]] = None, level: int = 0, *, timeout: Optional[float] = None,
            **options: Any) -> None:
        """Copies a box of a field, a scalar or a text. Waits while the buffer is full.

        start, shape  the box's place, and the whole field's shape on this level; with neither, it is all
        level         from 0, the coarsest; levels above 0 may have holes
        options       those of Field, but for `blocks` and `every`; with no bound it is lossless
        """
        try:
            packed, _referents = self._pack_box(field, values, start, shape, level, options)
            self._put(None, packed, 1, timeout)
        except BaseException as error:
            self._give_up(error, f"field {field!r}")
            raise

    def append(self, table: str, columns: Mapping[str, Any], *, timeout: Optional[float] = None,
               **options: Any) -> None:
        """Copies rows with no global place, such as particles. They are read as the fields "TABLE/COLUMN".

        A column's second axis, if any, has its components. Any option of put() may be a dict by column.
        """
        try:
            for name, value in options.items():
                if isinstance(value, Mapping) and (unknown := [key for key in value if key not in columns]):
                    raise Invalid(f"{name} names {unknown[0]!r}, which is not one of its columns")
            # NumPy would take an empty list for float64, which other rows of the column may not be.
            has_lists = any(not hasattr(values, "dtype") for values in columns.values())
            if has_lists and not any(map(np.size, columns.values())):
                return
            parts = [self._pack_column(table, name, values, options) for name, values in columns.items()]
            self._put(c_string(table), b"".join(packed for packed, _ in parts), len(parts), timeout)
        except BaseException as error:
            self._give_up(error, f"table {table!r}")
            raise

    def set_attributes(self, attributes: Mapping[str, Any]) -> None:
        """Attributes of the run, which hold from this step on."""
        try:
            check(abi.step_attributes(self._handle, *c_attributes(attributes).values()), InvalidBlock)
        except BaseException as error:
            self._give_up(error, f"step {self.number}")
            raise

    def submit(self) -> None:
        """Ends the step, and returns at once. It is sent in the background until it is saved."""
        check(abi.step_submit(self._handle), InvalidBlock)

    def end(self) -> Outcome:
        """Ends the step with one attempt to save it, answered within 2 s. Unless it is SAVED, call again."""
        return outcome_of(abi.step_end(self._handle))

    def abandon(self) -> None:
        """Nothing of this attempt will be published, unless it is already saved, submitted or in doubt."""
        check(abi.step_abandon(self._handle, None))
        self._is_abandoned = True

    def __enter__(self) -> "StepWriter":
        return self

    def __exit__(self, _: object, cause: Optional[BaseException], __: object) -> None:
        # After sys.exit(0) the step may lack arrays, and nothing else tells of its loss. So it stays open.
        if not is_success(cause):
            abi.step_abandon(self._handle, f"of {type(cause).__name__}".encode())
        elif cause is None and not self._is_abandoned:
            self.submit()

    def _give_up(self, error: BaseException, subject: str) -> None:
        """Abandons the step, and raises a mistake in the arguments as InvalidBlock."""
        is_mistake = not isinstance(error, InvalidBlock) and isinstance(
            error, (ValueError, TypeError, AttributeError, OverflowError, struct.error, pickle.PickleError))
        why = f"{subject}: {error}" if is_mistake else str(error) or f"of {type(error).__name__}"
        abi.step_abandon(self._handle, why.encode(errors="replace"))
        if is_mistake:
            raise InvalidBlock(why) from None

    def _put(self, table: Optional[bytes], packed: bytes, count: int, timeout: Optional[float]) -> None:
        arguments = self._handle, table, packed, count, abi.Progress()
        status = abi.step_put(*arguments, 0)
        if status:
            if status == Status.TIMEOUT:
                limit = self._wait_timeout if timeout is None else timeout
                status = in_slices(limit, abi.step_put, *arguments)
            check(status, InvalidBlock)

    def _pack_box(self, name: str, values: Any, start: Optional[Sequence[int]],
                  shape: Optional[Sequence[int]], level: int,
                  options: dict[str, Any]) -> tuple[bytes, object]:
        is_text = isinstance(values, str)
        array = np.zeros((), np.uint8) if is_text else as_array(values)
        if "dtype" in options and np.dtype(stated := options.pop("dtype")) != array.dtype:
            raise Invalid(f"it is {stated}, but its values are {array.dtype}")
        components = options.get("components", 1)
        axes = array.ndim - (components != 1)
        if components != 1 and array.shape[-1:] != (components,):
            raise Invalid(f"the last axis must have {components} components, but the shape is {array.shape}")
        if shape is None:
            if start is not None and axes:
                raise Invalid("a box with a start needs the shape of the whole field too")
            shape = array.shape[:axes]
        if start is None:
            start = (0,) * axes
        if not len(shape) == len(start) == axes:
            raise Invalid(f"its values have {axes} axes, its start {len(start)} and its shape {len(shape)}")
        field = self._fields.get(level, name, array.dtype, shape, options)
        text = ctypes.create_string_buffer(c_string(values)) if is_text else None
        return _pack(field, level, start, as_cells(name, array, options.get("fill_value"), axes), text)

    def _pack_column(self, table: str, name: str, values: Any,
                     options: Mapping[str, Any]) -> tuple[bytes, object]:
        array = as_array(values)
        if array.ndim not in (1, 2):
            raise Invalid(f"column {name!r} has {array.ndim} axes, but must have rows and at most components")
        own = _column_options(name, array.dtype, options)
        own["components"] = array.shape[1] if array.ndim == 2 else 1
        field = self._fields.get(table, name, array.dtype, (1,), own)
        return _pack(field, 0, (0,), as_cells(name, array, own.get("fill_value"), 1), None)


def _pack(field: abi.Field, level: int, start: Sequence[int], array: Any, text: Any) -> tuple[bytes, object]:
    """A tidepool_array, and the objects that it points to."""
    axes = len(start)
    unused, strides = _ZEROS[axes:], array.strides
    return abi.ARRAY.pack(
        abi.ARRAY.size, ctypes.addressof(field), level, *start, *unused, *array.shape[:axes], *unused,
        0 if text else address_of(array), *strides[:axes], *unused, strides[axes] if array.ndim > axes else 0,
        ctypes.addressof(text) if text else 0), (field, array, text)
