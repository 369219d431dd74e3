import pytest

from reader.sample import write_store


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    """The sample store, for tests that leave it as it is."""
    return write_store(tmp_path_factory.mktemp("store"))


@pytest.fixture
def own_store(tmp_path_factory):
    """A sample store that the test may change."""
    return write_store(tmp_path_factory.mktemp("store"))
