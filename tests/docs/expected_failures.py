"""A pytest plug-in that prints the tests with an xfail mark, however they came by it."""

import pytest


def pytest_itemcollected(item: pytest.Function) -> None:
    if item.get_closest_marker("xfail"):
        print(f"\nexpected to fail: {item.originalname}")
