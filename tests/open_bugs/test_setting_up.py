"""Paths that commands are given, programs that users compile, and helpers under systemd and Slurm."""

import json
import os
import re
import signal
import tomllib

from open_bugs.expecting import expect, expect_soon, open_bug
from support import slurm
from support.build import ROOT, run_program, run_tidepool
from support.processes import wait_until

HELPER_JOB = ROOT / "examples/slurm/helper.sh"

DOUBLE_BRACES = """
#include <tidepool/tidepool.hpp>
int main() {
  const tidepool::Field field{.origin = {{1., 2.}}, .spacing = {{0.5, 0.25}}, .axes = {{"lat", "lon"}}};
  return field.origin[1] == 2 && field.spacing[1] == 0.25 && field.axes[1] == "lon" ? 0 : 1;
}
"""


@open_bug("a relative store is taken from the link's folder")
def test_a_token_that_is_issued_through_a_link_names_the_pools_store(make_pool, tmp_path):
    pool = make_pool()
    (tmp_path / "pool.toml").symlink_to(pool.file)
    run_tidepool("token", tmp_path / "pool.toml", "ann", "--output", tmp_path / "ann.toml")
    store = tomllib.loads((tmp_path / "ann.toml").read_text())["store"]
    expect(store == str(pool.store), store)


@open_bug("it is taken for a relative path")
def test_a_store_under_a_tilde_is_in_the_home_folder_or_refused(make_pool, tmp_path):
    done = make_pool(0).run("up", "--helpers", 3, "--store", "~/results", check=False, cwd=tmp_path,
                            env={**os.environ, "HOME": str(tmp_path)})
    expect(not (tmp_path / "~").exists(), "a folder named ~ was made")
    assert "~" in done.stderr if done.returncode else (tmp_path / "results").exists()


@open_bug("only the last line of the helper's log is quoted")
def test_up_starts_without_a_plugin_folder_that_has_gone_or_names_it(make_pool, tmp_path):
    plugins = tmp_path / "analyses"
    plugins.mkdir()
    pool = make_pool(3, "--plugin-dir", plugins)
    plugins.rmdir()
    pool.kill()
    done = pool.run("up", check=False)
    expect(done.returncode == 0 or str(plugins) in done.stderr, done.stderr)


@open_bug("PerAxis is no aggregate")
def test_cpp_takes_origin_spacing_and_axes_in_double_braces(tmp_path):
    def build_and_run(source):
        return run_program("sh", "-c", 'c++ -std=c++20 -I "$0" -x c++ - && ./a.out', ROOT / "include",
                           input=source, cwd=tmp_path, check=False)

    single = build_and_run(re.sub("{({.*?})}", r"\1", DOUBLE_BRACES))
    assert single.returncode == 0, single.stderr
    double = build_and_run(DOUBLE_BRACES)
    expect(double.returncode == 0, double.stderr)


@open_bug("default integers are passed for C's")
def test_the_fortran_sources_compile_with_default_integers_of_eight_bytes(prefix, tmp_path):
    folder = prefix / "include/tidepool/fortran"
    names = re.findall(r"`(tidepool\w*\.f90)`", (ROOT / "docs/installing.md").read_text())
    command = ["gfortran", "-fsyntax-only", *(folder / name for name in names)]
    run_program(*command, cwd=tmp_path)
    wide = run_program(*command, "-fdefault-integer-8", cwd=tmp_path, check=False)
    expect(wide.returncode == 0, wide.stderr)


@open_bug("it links a target of the source tree")
def test_the_installed_plugin_example_builds_by_itself(prefix, tmp_path):
    example = prefix / "share/doc/tidepool/examples/plugin"
    assert (example / "CMakeLists.txt").exists()
    built = run_program("sh", "-c", 'cmake "$0" -DCMAKE_PREFIX_PATH="$1" && cmake --build .', example, prefix,
                        cwd=tmp_path, check=False)
    expect(built.returncode == 0, built.stdout + built.stderr)


@open_bug("the unit is ordered after etcd, and its drain waits for etcd")
def test_etcd_can_be_started_while_a_helpers_unit_is_stopping(cluster):
    """This does what systemd would: of two ordered units, one's stop ends before the other's start begins."""
    unit = (ROOT / "packaging/systemd/tidepool-helper@.service").read_text()
    cluster.start("extra")
    helper = cluster.processes["extra"]
    cluster.etcd.kill()
    helper.send_signal(signal.SIGTERM)
    if re.search(r"^(After|Before)=.*\betcd\.service", unit, re.MULTILINE):
        expect_soon(lambda: helper.poll() is not None, 10, "the stop that etcd's start is queued behind")
    cluster.etcd.start()
    assert helper.wait(60) == 0


def active_helpers(cluster):
    status = json.loads(cluster.shell("tidepool status pool --json --brief").stdout)
    return [helper for helper in status["helpers"] if helper["state"] == "active"]


@open_bug("helpers that are no jobs are chosen, and the hook passes over them")
def test_a_pool_of_lasting_helpers_and_slurm_jobs_shrinks_to_its_maximum():
    etcd = "http://127.0.0.1:2379"
    with slurm.cluster() as cluster:
        def await_line(log, text):
            wait_until(lambda: text in cluster.shell(f"cat {log}", check=False).stdout, 60, text)

        cluster.shell(f"etcd --listen-client-urls {etcd} --advertise-client-urls {etcd} >etcd.log 2>&1 &")
        await_line("etcd.log", "ready to serve client requests")
        cluster.shell(f"""mkdir disk
            tidepool init pool --etcd {etcd} --store store \
                --seeds 127.0.0.1:7400,127.0.0.1:7410,127.0.0.1:7420
            for n in {{0..2}}{{0..2}}; do
                tidepool helper pool --dir h$n --domain d${{n%?}} --listen 127.0.0.1:74$n >h$n.log 2>&1 &
            done""")
        await_line("h00.log", "serving as")
        cluster.shell(f"sbatch {HELPER_JOB} $PWD/pool/pool.toml $PWD/disk")
        wait_until(lambda: len(active_helpers(cluster)) == 10, 60, "all helpers to join")
        cluster.shell(f"LOCAL_DISK=$PWD/disk tidepool autoscale pool --min 9 --max 9 --hold 1 "
                      f"--hook {HELPER_JOB.with_name('autoscale-hook.sh')} >autoscale.log 2>&1 &")
        await_line("autoscale.log", "from 10 to 9")
        expect_soon(lambda: len(active_helpers(cluster)) == 9, 10, "the job to drain")
