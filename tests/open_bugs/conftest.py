from faults.conftest import make_drill  # noqa: F401
