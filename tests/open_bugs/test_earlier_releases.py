"""What the runs of earlier releases cannot show."""

import tidepool
from open_bugs.expecting import expect, open_bug
from store.test_full_bucket import bucket, released  # noqa: F401
from support.layout import RunPaths
from upgrade.test_earlier_marks import upgrade  # noqa: F401


@open_bug("the store is what that release would have left with one step fewer")
def test_a_manifest_that_was_lost_before_the_upgrade_is_missed(released, upgrade):  # noqa: F811
    del released.objects[str(RunPaths(released, "jet", "again").manifest(1))]
    upgrade()
    try:
        steps = tidepool.results(released.location).run("jet", "again").steps()
    except tidepool.Corrupt:
        return
    expect(len(steps) == 2, "the run to read as damaged")
