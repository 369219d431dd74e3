"""Variables that decide for themselves how dask takes them."""

import uuid
from typing import Any

import xarray


class _Own(xarray.Variable):
    __slots__ = ()

    def to_base_variable(self) -> Any:
        """Newer xarrays call this on each coordinate before they chunk it."""
        return self.copy(deep=False)

    def _plain(self) -> xarray.Variable:
        return xarray.Variable(self.dims, self._data, self.attrs, self.encoding)


class UniquelyNamed(_Own):
    """xarray names dask's chunks after the arguments of open_dataset, and dask takes equal names for equal
    values. But the same arguments open another run as soon as there is one. So each gets a name of its own.
    """

    __slots__ = ()

    def chunk(self, *args: Any, **options: Any) -> Any:
        naming = options.get("from_array_kwargs") or options  # Where the name goes depends on the version.
        naming["name"] = f"tidepool-{uuid.uuid4().hex}"
        return self._plain().chunk(*args, **options)


class Unchunked(_Own):
    """Stays in memory, as a coordinate with an index does."""

    __slots__ = ()

    def chunk(self, *args: Any, **options: Any) -> Any:
        return self._plain() if self.ndim == 1 else self._plain().chunk(*args, **options)  # As of time * u.
