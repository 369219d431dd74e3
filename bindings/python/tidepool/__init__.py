"""Send blocks of simulation fields to a Tidepool pool, and read the results that it publishes."""

from ._library import VERSION as __version__
from .errors import (Closed, Conflict, Corrupt, Denied, Error, Invalid, InvalidBlock, NotFound, Timeout,
                     Unavailable)
from .reading import FieldArray, FieldInfo, Results, Run, Step, Timeline, results

__all__ = [
    "Closed", "Conflict", "Corrupt", "Denied", "Error", "Invalid", "InvalidBlock", "NotFound", "Timeout",
    "Unavailable", "__version__",
    "FieldArray", "FieldInfo", "Results", "Run", "Step", "Timeline", "results",
]
