"""A run's folder is archived just as its first step is being published."""

import contextlib
import time

import tidepool
from faults.rig.shim import Call
from support.processes import wait_until
from support.writing import noise, published, save

FIELDS = {"u": tidepool.Field((4,), "float32", 1, lossless=True)}


def test_a_folder_that_is_moved_in_its_first_step_is_not_made_again(make_drill, tmp_path):
    site = make_drill(3).site
    folder = site.store / "jet" / "r"
    client = tidepool.connect(site.file)
    sim = client.open("jet", run="r", fields=FIELDS)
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
    site.run("ls")
    assert not any(folder.glob("manifests/0*"))


def test_a_run_that_has_only_lost_its_declaration_is_still_published(make_drill, tmp_path):
    site = make_drill(3).site
    folder = site.store / "jet" / "r"
    with tidepool.connect(site.file) as client:
        sim = client.open("jet", run="r", fields=FIELDS)
        save(sim, 0, "u", 0, (0,), noise((4,)))
        published(site, "jet", 0)
        (folder / "declaration").rename(tmp_path / "declaration")
        save(sim, 1, "u", 0, (0,), noise((4,)))
        wait_until(lambda: any(folder.glob("manifests/0*1")), what="the manifest")
        (tmp_path / "declaration").rename(folder / "declaration")
