"""The programs that tests/support/install-programs gets from conda-forge."""

import pytest

from support.build import ROOT


def environment(name):
    """Its folder. Skips the test if it is not installed."""
    folder = ROOT / ".cache" / name
    if not (folder / "bin").is_dir():
        pytest.skip(f"run tests/support/install-programs {name}")
    return folder
