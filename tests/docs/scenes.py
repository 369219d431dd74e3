"""What a page takes for granted, and stand-ins for what a test cannot have. Most pages need neither."""

from docs.pages import PAGES
from support import conda
from support.local_pool import LocalPool
from support.processes import free_port
from support.small_run import open_run, save
from support.writing import published

WRITE_JET = """
import numpy
with tidepool.connect("pool/pool.toml") as pool:
    sim = pool.open("jet", step_stride=50, fields={"rho": field})
    for step in 0, 50, 100:
        sim.put(step, "rho", 0, (0, 0, 0), numpy.random.random(field.shape).astype("float32"))
tidepool.results("pool")["jet"].wait(100, timeout=60)
"""

WRITE_EIGHT_BLOCKS = """
import numpy
with tidepool.connect("pool/pool.toml") as pool:
    sim = pool.open("jet", fields={"rho": field})
    for block in range(8):
        sim.put(0, "rho", block, (32 * block, 0, 0), numpy.full((32, 256, 256), block, "float32"))
tidepool.results("pool")["jet"].wait(0, timeout=60)
"""


def finished_run(session):
    session.run("python", f'field = tidepool.Field((16, 32, 64), "float32", 1, abs_error=1e-3){WRITE_JET}')
    session.pool.run("close", "jet")


def adios2(session, _):
    for name in "adios2", "warpx":
        session.variables["PATH"] = f"{conda.environment(name)}/bin:{session.variables['PATH']}"
    session.variables.update(OMP_NUM_THREADS="1", UCX_TLS="self,sm")
    [page] = (page for page in PAGES if page.name == "docs/adios2.md")
    (session.dir / "adios2.xml").write_text(page.blocks[0].text)


def analysis(session, _):
    session.run("sh", "tidepool up pool --plugin-dir build/plugins")
    session.stand_in("\n...\n", WRITE_EIGHT_BLOCKS)
    session.stand_in("up DIR", "up second-pool")
    session.stand_in("--ranks 2000 --steps 1 --spread 30", "--ranks 8 --steps 1 --spread 0.1")


def cluster(session, _):
    """The local pool lends its etcd to the page's own pool, whose hosts are all this one."""
    site = LocalPool(session.dir / "site")
    seeds = [f"127.0.0.1:{free_port()}" for _ in range(3)]
    session.stand_in("https://etcd1:2379,https://etcd2:2379,https://etcd3:2379",
                     ",".join(session.pool.up().settings()["etcd"]["endpoints"]))
    for name in "ca.pem", "client.pem", "client.key":
        session.stand_in(f"/etc/tidepool/{name}", f"pool/tls/{name}")
    session.stand_in("tidepool seeds /etc/tidepool /", "tidepool token site alice; tidepool seeds site /")
    session.stand_in("/etc/tidepool", "site")
    session.stand_in("/lustre/tidepool", "site-store")
    session.stand_in("/scratch/", "scratch/")
    session.stand_in("host-a:7400,host-b:7400,host-c:7400", ",".join(seeds))
    session.stand_in("host-z:7400", seeds[0])
    session.service("tidepool helper",
                    lambda: site.run("status", check=False).returncode == 0 and site.helpers())


def load_testing(session, _):
    session.stand_in("/tmp/", "")
    session.stand_in("pool.toml", "pool/pool.toml")
    session.stand_in("--simulations 40 --ranks 2000", "--simulations 2 --ranks 2 --steps 1")
    session.stand_in("$T", "$(($(date +%s) + 2))")
    session.variables.update(I="0", N="1", J="0", M="1")


def metrics(session, _):
    session.stand_in("--port 9480", f"--port {free_port()}")


def recipes(session, request):
    finished_run(session)
    server = request.getfixturevalue("s3_server")
    session.variables["no_proxy"] = server.variables["no_proxy"]
    session.run("sh", f"tidepool up s3-pool --store '{server.location()}'")
    session.variables["AWS_SECRET_ACCESS_KEY"] = "not-the-new-one"
    for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY":
        session.stand_in(f"{name}=...", f"{name}={server.variables[name]}")
    session.stand_in("status s3-pool", "status s3-pool | grep Healthy")


def resizing(session, _):
    hook = session.dir / "hook"
    hook.write_text('#!/bin/sh\n[ "$2" = 64 ] && touch asked-for-64\n')
    hook.chmod(0o755)
    session.stand_in("/etc/tidepool", "pool")
    session.stand_in("--hook PROGRAM", "--hook ./hook")
    session.service("tidepool autoscale", (session.dir / "asked-for-64").exists)


def owners(session, _):
    session.run("sh", "tidepool token pool alice -o alice.toml")
    save(open_run(session.dir / "alice.toml"), 0)


def paraview(session, _):
    finished_run(session)
    session.variables["PATH"] += f":{conda.environment('paraview')}/bin"


def reading(session, _):
    finished_run(session)
    session.stand_in("--ranks 64", "--ranks 8")


def results(session, _):
    finished_run(session)
    session.stand_in("--step N", "--step 50")
    save(open_run(session.pool.file, "died", run="0"), 0, blocks=[0])
    session.stand_in("DIR NAME", "pool died")
    session.stand_in("FOLDER [--run RUN]", "$(mktemp -dp .) [--run RUN]")


def stores(session, request):
    server = request.getfixturevalue("s3_server")
    session.variables["no_proxy"] = server.variables["no_proxy"]
    for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY":
        session.stand_in(f"{name}=...", f"{name}={server.variables[name]}")
    session.stand_in("s3://results/norrvik?endpoint=https://gw1:9000,https://gw2:9000", server.location())
    for shard in "store1", "store2":
        session.stand_in(f"s3://results?endpoint=http://{shard}:9000", server.location(shard))


def check_writing(session):
    """All its programs write this one result: any difference between them would have been a conflict."""
    rho = published(session.pool, "jet", 100)["rho"][...]
    assert rho.shape == (16, 32, 64) and abs(rho - 1).max() <= 1e-3


BEFORE = {"docs/analysis.md": analysis, "docs/cluster.md": cluster, "docs/load-testing.md": load_testing,
          "docs/metrics.md": metrics, "docs/reading.md": reading, "docs/results.md": results,
          "docs/stores.md": stores, "docs/adios2.md": adios2, "docs/resizing.md": resizing,
          "docs/owners.md": owners, "docs/paraview.md": paraview, "docs/recipes.md": recipes}
AFTER = {"docs/blocks.md": check_writing, "docs/writing.md": check_writing,
         "docs/recipes.md": lambda session: published(session.pool, "jet", 100)["rho"][...]}
