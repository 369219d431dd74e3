"""Send blocks of simulation fields to a Tidepool pool, and read the results that it publishes."""

from ._declaration import Derived, Field
from ._library import VERSION as __version__, Outcome, last_error
from ._steps import StepWriter
from ._writing import Pool, Simulation, connect
from .errors import (Closed, Conflict, Corrupt, Denied, Error, Invalid, InvalidBlock, LeftOutWarning,
                     NotFound, Timeout, Unavailable)
from .reading import FieldArray, FieldInfo, Probe, Results, Run, Step, Summary, Timeline, results

__all__ = [
    "Derived", "Field", "Outcome", "Pool", "Simulation", "StepWriter", "connect", "last_error",
    "Closed", "Conflict", "Corrupt", "Denied", "Error", "Invalid", "InvalidBlock", "NotFound", "Timeout",
    "Unavailable", "LeftOutWarning", "__version__",
    "FieldArray", "FieldInfo", "Probe", "Results", "Run", "Step", "Summary", "Timeline", "results",
]
