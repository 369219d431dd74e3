"""What a user does to a store's folder with the shell."""

import errno
import shutil

from support.processes import wait_until


def remove(folder):
    """As `rm -r`, which a user repeats if a running pool has meanwhile written a file into the folder."""
    def is_removed():
        try:
            shutil.rmtree(folder)
        except OSError as error:
            if error.errno not in (errno.ENOTEMPTY, errno.ENOENT):
                raise
        return not folder.exists()

    assert folder.is_dir()
    wait_until(is_removed, what=f"{folder} to be removed")
