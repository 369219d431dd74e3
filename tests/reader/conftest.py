import pytest

import tidepool
from reader.sample import write_store
from support.bucket import serve_bucket


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    """The sample store, for tests that leave it as it is."""
    return write_store(tmp_path_factory.mktemp("store"))


@pytest.fixture
def own_store(tmp_path_factory):
    """A sample store that the test may change."""
    return write_store(tmp_path_factory.mktemp("store"))


@pytest.fixture
def bucket(store, monkeypatch):
    """An S3 server with the run jet/again of the sample store."""
    with serve_bucket(monkeypatch) as server:
        server.socket.listen(64)
        files = [path for path in (store / "jet/again").rglob("*") if path.is_file()]
        server.objects.update({str(path.relative_to(store)): path.read_bytes() for path in files})
        yield server


@pytest.fixture
def write(shared_pool):
    def write_run(name, fields, steps, run="0", first=0, labels=lambda step: {}, **options):
        """`steps` has each step's arrays by field."""
        with tidepool.connect(shared_pool.file) as client:
            sim = client.open(name, run, first, fields=fields, **options)
            for step, arrays in enumerate(steps, first):
                for field, values in arrays.items():
                    sim.put(step, field, 0, [0] * len(fields[field].shape), values, **labels(step))
            sim.finish(first + len(steps) - 1, 60)
        assert len(list(tidepool.results(shared_pool.store).run(name, run).follow(timeout=60))) == len(steps)
        return shared_pool.store / name

    return write_run
