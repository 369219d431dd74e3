"""A run's folder is archived just as its first step is being published."""

import contextlib
import time

import tidepool
from faults.rig.shim import Call
from support.layout import RunPaths
from support.processes import wait_until
from support.writing import noise, published, save

FIELDS = {"u": tidepool.Field((4,), "float32", 1, lossless=True)}


def test_a_folder_that_is_moved_in_its_first_step_is_not_made_again(make_drill, tmp_path):
    site = make_drill(3).site
    client = tidepool.connect(site.file)
    sim = client.open("jet", run="r", fields=FIELDS)
    assembler = site.in_role("assembler", "jet")
    run = RunPaths(site.store, "jet", "r")
    obstacle = run.manifests
    obstacle.touch()
    save(sim, 0, "u", 0, (0,), noise((4,)))
    with contextlib.suppress(tidepool.Error):
        client.close(timeout=0)
    wait_until(lambda: "cannot be published" in assembler.log.read_text(), what="the block to be stored")
    # The listing of the packs is the last call before the manifest is created.
    site.break_store(Call.OPEN, f"/{run.steps.relative_to(site.store)}", delay_s=2)
    wait_until(lambda: any(helper.shim.has_struck() for helper in site.running()), what="another attempt")
    obstacle.unlink()
    run.home.rename(tmp_path / "archive")
    site.mend_files()
    time.sleep(4)
    site.run("ls")
    assert not run.published()


def test_a_run_that_has_only_lost_its_declaration_is_still_published(make_drill, tmp_path):
    site = make_drill(3).site
    with tidepool.connect(site.file) as client:
        sim = client.open("jet", run="r", fields=FIELDS)
        save(sim, 0, "u", 0, (0,), noise((4,)))
        published(site, "jet", 0)
        run = RunPaths(site.store, "jet", "r")
        run.declaration.rename(tmp_path / "declaration")
        save(sim, 1, "u", 0, (0,), noise((4,)))
        wait_until(lambda: 1 in run.published(), what="the manifest")
        (tmp_path / "declaration").rename(run.declaration)
