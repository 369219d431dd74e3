"""Helpers of release 0.3.1 were killed, and are upgraded while an older copy is at their store's location."""

import email.utils
import shutil
import time

import pytest

from cli.test_take_over import await_refusal
from support.cluster import SEEDS
from support.layout import RunPaths
from upgrade import runs, sites
from upgrade.test_recorded_pools import go_on


def files_in(folder):
    return {file for file in folder.rglob("*") if file.is_file()}


@pytest.mark.parametrize("lacks", ["a run", "a run's last step"])
def test_a_folder_of_release_0_3_1_gives_an_older_copy_of_its_store_no_block(tmp_path, monkeypatch, lacks):
    with sites.new_site(tmp_path, "folder", monkeypatch) as (killed, store):
        sites.unpack(killed, store, "68db136-folder-killed")
        paths = RunPaths(store.folder, "declared")
        lacking = store.folder / "declared" if lacks == "a run" else paths.manifest(runs.PUBLISHED[-1])
        away = lacking.rename(tmp_path / "away")
        before = files_in(store.folder)
        killed.start(*SEEDS)
        await_refusal(killed)
        killed.kill()
        assert files_in(store.folder) == before
        away.rename(lacking)
        killed.start(*SEEDS)
        go_on(killed)


@pytest.mark.parametrize("kind", sites.STORES)
def test_a_folder_of_release_0_3_1_refuses_a_whole_copy_that_a_program_made(tmp_path, monkeypatch, kind):
    with sites.new_site(tmp_path, kind, monkeypatch) as (killed, store):
        sites.unpack(killed, store, f"68db136-{kind}-killed")
        if kind == "shards":
            killed.run("upgrade")
        if kind == "bucket":
            store.server.headers["Last-Modified"] = email.utils.formatdate(time.time() + 2, usegmt=True)
        else:
            time.sleep(0.05)  # A file system's clock moves in ticks.
            part = store.folder / "b" if kind == "shards" else store.folder
            shutil.copytree(part.rename(tmp_path / "real"), part)
        killed.start(*SEEDS)
        await_refusal(killed)
        killed.run("take-over")
        go_on(killed)


def test_a_folder_of_0_3_1_goes_on_without_a_moved_run_after_a_take_over(tmp_path, monkeypatch):
    with sites.new_site(tmp_path, "folder", monkeypatch) as (killed, store):
        sites.unpack(killed, store, "68db136-folder-killed")
        store.remove("declared")
        killed.start(*SEEDS)
        await_refusal(killed)
        killed.run("take-over")
        with runs.job(killed.file) as client:
            runs.Whole(client, "whole").send(runs.HALF_BUILT, [1])
