"""Copying a store while helpers work in it. They rename and delete files, which would end a plain copy."""

import contextlib
import shutil


def _copy_if_still_there(source, target):
    with contextlib.suppress(FileNotFoundError):
        shutil.copy2(source, target)


def copy_in_use(folder, target, *left_out):
    """Leaves out temporary files, and names that match those patterns. Gives the target."""
    return shutil.copytree(folder, target, ignore=shutil.ignore_patterns(".probe*", ".tmp*", *left_out),
                           copy_function=_copy_if_still_there)
