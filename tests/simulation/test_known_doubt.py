"""The simulation's plot that is known to fail, with the same checks as the others."""

import re

import pytest

from support.build import BUILD, run_program


class InDoubt(Exception):
    """The issue, and no other breach."""


@pytest.mark.xfail(strict=True, raises=InDoubt, reason="commits queue behind other uplinks' chunks")
def test_private_uplinks_on_a_narrow_link_leave_no_doubt():
    done = run_program(BUILD / "bin/simulate", "--wide-private", "--seeds", 6, "--jobs", 2, check=False,
                       timeout=600)
    if set(re.findall(r"^seed \d+ FAILED (\w+)", done.stdout, re.M)) == {"one_fault_leaves_no_doubt"}:
        raise InDoubt(done.stdout)
    assert done.returncode == 0, done.stdout + done.stderr
