"""Helpers stop before etcd at shutdown, but never keep it from starting."""

import re
import signal

from support.build import ROOT
from support.processes import wait_until


def test_etcd_can_be_started_while_a_helpers_unit_is_stopping(cluster):
    """This does what systemd would: of two ordered units, one's stop ends before the other's start begins."""
    unit = (ROOT / "packaging/systemd/tidepool-helper@.service").read_text()
    cluster.start("extra")
    helper = cluster.processes["extra"]
    cluster.etcd.kill()
    helper.send_signal(signal.SIGTERM)
    if re.search(r"^(After|Before)=.*\betcd\.service", unit, re.MULTILINE):
        wait_until(lambda: helper.poll() is not None, 10, "the stop that etcd's start is queued behind")
    cluster.etcd.start()
    assert helper.wait(60) == 0


def test_helpers_are_still_ordered_after_etcd():
    def named(unit, setting):
        return re.search(rf"(?m)^{setting}=(.*)", (ROOT / "packaging/systemd" / unit).read_text())[1].split()

    for setting in "Wants", "After":
        assert "tidepool-etcd.target" in named("tidepool-helper@.service", setting)
    assert named("tidepool-etcd.target", "After") == ["etcd.service"]
