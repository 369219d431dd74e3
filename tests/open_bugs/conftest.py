from faults.conftest import make_drill, make_site  # noqa: F401
