"""A helper with another store than its pool's."""

from open_bugs.expecting import expect, open_bug
from support.cluster import SEEDS
from support.processes import wait_until


@open_bug("after a clean stop, the first helper's store counts")
def test_a_helper_with_another_store_does_not_shut_out_a_stopped_pool(cluster, tmp_path):
    cluster.drain(*SEEDS)
    other, right = tmp_path / "other", cluster.file.read_text()
    other.mkdir()
    (other / ".tidepool-store").write_text("another id")
    cluster.file.write_text(right.replace(str(cluster.store), str(other)))
    cluster.start("stale")
    cluster.file.write_text(right)
    cluster.spawn(*SEEDS)

    def has_ended(name):
        return cluster.processes[name].poll() is not None

    wait_until(lambda: all(has_ended(name) or (cluster.dir / name / "store").exists() for name in SEEDS), 60,
               "each helper to prove its store, or to give up")
    expect(not any(map(has_ended, SEEDS)), (cluster.dir / "s1.log").read_text())
