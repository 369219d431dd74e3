"""The bucket policies of docs/owners.md let a user read their own results, and nobody else's."""

import os
import re

import pytest

import tidepool
from support.build import ROOT, run_tidepool
from support.s3 import BUCKET
from support.windows import closed_windows


def patterns_after(words):
    """Those that the manual has in the rest of that line."""
    line = (ROOT / "docs/owners.md").read_text().partition(words)[2].partition("\n")[0]
    return re.findall("`(.*?)`", line)


@pytest.mark.parametrize("words, own, others", [
    ("A simulation's readers | `s3:GetObject`", "jet", ["jet.overset", "jet.over2d", "jets"]),
    ("one statement on", "anna+jet", ["anna-lena+jet", "anna-lena-jet"]),
])
def test_a_reader_gets_only_their_own_simulations(make_pool, s3_server, words, own, others):
    pool = make_pool(3, "--store", s3_server.location())
    for user, names in ("anna", [own]), ("anna-lena", others):
        with tidepool.connect(pool.token(user)) as client:
            for name in names:
                sim = client.open(name, writer=0, writers=1)
                with sim.step(0) as step:
                    step.put("u", [1.0, 2.0], mean_over=2)
                sim.finish(0)
    closed_windows(s3_server.location(), f"{own}.over2")

    patterns = [*patterns_after("Every reader | `s3:GetObject`"), *patterns_after(words)]
    keys = [one.replace("overN", "over2").replace("NAME", own).replace("${aws:username}", "anna")
            for one in patterns]
    bucket = f"arn:aws:s3:::{BUCKET}"
    reader = os.environ | s3_server.limited_to([
        {"Effect": "Allow", "Action": "s3:ListBucket", "Resource": bucket},
        {"Effect": "Allow", "Action": "s3:GetObject", "Resource": [f"{bucket}/store/{key}" for key in keys]},
    ])
    for name in own, f"{own}.over2":
        run_tidepool("show", s3_server.location(), name, env=reader)
    for name in others:
        assert "Denied" in run_tidepool("show", s3_server.location(), name, env=reader, check=False).stderr
