"""The test's side of io_shim.c."""

import enum
import mmap
import struct

from support.build import BUILD
from support.processes import wait_until

LIBRARY = BUILD / "lib" / "libio_shim.so"
RULE = struct.Struct("6i512s")


class Call(enum.IntFlag):
    OPEN = 1
    READ = 2
    WRITE = 4
    SYNC = 8
    NAME = 16  # Linking or renaming a finished file.
    SEND = 32
    DIRECT_READ = 64  # Only those reads that go past the cache.
    STAT = 128
    REQUEST = 256  # Sending one. The text is its type, as in "<36>".
    SIXTH_PAGE_READ = 512  # Only those reads that cover that page of a file, as at a bad sector.
    ANY_FILE = OPEN | READ | WRITE | SYNC | NAME


class Shim:
    """The one rule of one process."""

    def __init__(self, file):
        assert LIBRARY.exists(), "build the target io_shim"
        file.write_bytes(bytes(RULE.size))
        with open(file, "r+b") as opened:
            self._rule = mmap.mmap(opened.fileno(), RULE.size)
        self.variables = {"LD_PRELOAD": str(LIBRARY), "IO_SHIM_RULE": str(file)}

    def set(self, calls, text, *, skipped=0, delay_s=0, error=0, signal=0):
        """For these calls, if their path or the bytes that they send hold the text.

        In a path, `*` stands for anything.
        """
        self._rule[:] = RULE.pack(0, 0, skipped, round(delay_s * 1000), error, signal, str(text).encode())
        struct.pack_into("i", self._rule, 0, calls)

    def clear(self):
        struct.pack_into("i", self._rule, 0, 0)

    def has_struck(self):
        _, matches, skipped, *_ = RULE.unpack(self._rule)
        return matches > skipped

    def await_strike(self):
        wait_until(self.has_struck, what="the call that the fault is aimed at")
