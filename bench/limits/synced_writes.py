"""What a disk takes of a pool's writes, with no other work: the limit for staging and storing.

Two thirds of the bytes overwrite journal files, and one third goes to new files, as packs do. Every write is
direct and synced. Prints GB/s.
"""

import argparse
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PIECE_BYTES = 4 << 20
JOURNAL_PIECES = 8


def write(file: Path, piece: mmap.mmap, position: int) -> None:
    descriptor = os.open(file, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    os.pwrite(descriptor, piece, position * PIECE_BYTES)
    os.fdatasync(descriptor)
    os.close(descriptor)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--writers", type=int, default=16)
    parser.add_argument("--seconds", type=float, default=3)
    options = parser.parse_args()
    piece = mmap.mmap(-1, PIECE_BYTES, mmap.MAP_PRIVATE)
    piece.madvise(mmap.MADV_HUGEPAGE)
    piece.write(os.urandom(PIECE_BYTES))

    def prewrite(writer: int) -> None:
        for position in range(JOURNAL_PIECES):
            write(options.folder / f"journal-{writer}", piece, position)

    def keep_writing(writer: int) -> int:
        turn = 0
        while time.monotonic() < began + options.seconds:
            for copy in range(2):
                write(options.folder / f"journal-{writer}", piece, (2 * turn + copy) % JOURNAL_PIECES)
            write(options.folder / f"pack-{writer}-{turn}", piece, 0)
            turn += 1
        return 3 * turn * PIECE_BYTES

    with ThreadPoolExecutor(options.writers) as threads:
        list(threads.map(prewrite, range(options.writers)))
        began = time.monotonic()
        written = sum(threads.map(keep_writing, range(options.writers)))
    print(f"{written / (time.monotonic() - began) / 1e9:.4f}")


if __name__ == "__main__":
    main()
