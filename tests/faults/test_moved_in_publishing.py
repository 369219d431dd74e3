"""A run's folder is archived just as its first step is being published."""

import contextlib
import time

import pytest

import tidepool
from faults.rig.shim import Call
from support.processes import wait_until
from support.writing import noise, save


class MadeAgain(Exception):
    pass


@pytest.mark.xfail(strict=False, raises=MadeAgain, reason="creating a manifest makes the folders it needs")
def test_a_folder_that_is_moved_in_its_first_step_is_not_made_again(make_drill, tmp_path):
    site = make_drill(3).site
    folder = site.store / "jet" / "r"
    client = tidepool.connect(site.file)
    sim = client.open("jet", run="r", fields={"u": tidepool.Field((4,), "float32", 1, lossless=True)})
    assembler = site.in_role("assembler", "jet")
    obstacle = folder / "manifests"
    obstacle.touch()
    save(sim, 0, "u", 0, (0,), noise((4,)))
    with contextlib.suppress(tidepool.Error):
        client.close(timeout=0)
    wait_until(lambda: "cannot be published" in assembler.log.read_text(), what="the block to be stored")
    site.break_store(Call.SYNC, "/jet/r/steps", delay_s=2)  # Just before the manifest is created.
    wait_until(lambda: any(helper.shim.has_struck() for helper in site.running()), what="another attempt")
    obstacle.unlink()
    folder.rename(tmp_path / "archive")
    site.mend_files()
    time.sleep(4)
    if site.run("ls", check=False).returncode != 0 or any(folder.glob("manifests/0*")):
        raise MadeAgain
