"""The exceptions that Tidepool raises. The message of each names the cause."""


class Error(Exception):
    """The base of them all."""


class Invalid(Error, ValueError):
    """Bad input, such as a declaration or a pool file. Permanent."""


class InvalidBlock(Invalid):
    """A block does not fit the declaration, or the run's other blocks. Permanent."""


class Conflict(Error):
    """Other values or another declaration already hold this name. Permanent."""


class Denied(Error):
    """The key does not allow this. Permanent."""


class Closed(Error):
    """The run or the connection takes no more blocks. Permanent."""


class NotFound(Error, LookupError):
    """No such file, simulation, step or field."""


class Corrupt(Error):
    """Stored data is damaged, or of an unknown format version."""


class Unavailable(Error):
    """The pool or the store failed. A retry may succeed."""


class Timeout(Error, TimeoutError):
    """The time given ran out."""


class LeftOutWarning(UserWarning):
    """A dataset lacks steps of its simulation. The message says which, and how to get them."""
