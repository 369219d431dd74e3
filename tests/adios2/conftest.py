from support.adios2_site import site  # noqa: F401
