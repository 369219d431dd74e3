"""The operator is root, and the helpers have an account of their own, as in docs/service.md."""

from support.build import TIDEPOOL
from usage.test_owners import centre  # noqa: F401


def test_helpers_can_use_what_root_writes_in_the_store(centre):  # noqa: F811
    def as_root(command, *args):
        centre.machine.run(TIDEPOOL, command, "/mnt/home/pool", *args, umask=0o077)
        assert centre.machine.run("find", centre.store, "-user", "root").stdout == ""

    centre.up("/mnt/home/store")
    as_root("quota", "ann", "--store", "1GB")
    as_root("expire", "--user", "ann", "--after", "90d")
    centre.write("ann", "jet")
    as_root("rm", "jet", "--before", 1)
    assert centre.readers("jet") == {"ann"}
    assert "Deleted 1 steps" in centre.order("ann", "rm", "jet", "--before", 2).stdout
    centre.operate("down")
    as_root("revoke", "ann")


def test_a_marker_that_root_has_made_does_not_make_the_store_root_s(centre):  # noqa: F811
    centre.up("/mnt/home/store")
    centre.machine.run("chown", "root:root", f"{centre.store}/.tidepool-store")
    centre.machine.run(TIDEPOOL, "expire", "/mnt/home/pool", "--user", "ann", "--after", "90d", umask=0o022)
    roots = centre.machine.run("find", centre.store, "-user", "root").stdout.split()
    assert roots == [f"{centre.store}/.tidepool-store"]
    centre.write("ann", "jet")
