"""Reading published results. It needs the store alone, not a running pool."""

from .field import FieldArray, FieldInfo
from .probe import Probe
from .run import Run
from .step import Step
from .store import Results, results
from .summary import Summary
from .timeline import Timeline

__all__ = ["FieldArray", "FieldInfo", "Probe", "Results", "Run", "Step", "Summary", "Timeline", "results"]
