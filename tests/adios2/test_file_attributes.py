"""Attributes and strings that change, differ between ranks or have odd characters."""

from support.writing import published


def test_an_attribute_that_has_been_read_may_be_changed(site):
    site.use_pool()
    site.compiled("adios2_restart")
    assert published(site.pool, "restarts", 1).attributes["cycle"] == 2


def test_the_ranks_of_openpmd_may_differ_in_their_date(site):
    site.use_pool()
    site.python("""
from mpi4py import MPI
adios = adios2.Adios("adios2.xml", MPI.COMM_WORLD)
with adios2.Stream(adios.declare_io("output"), "dated.bp", "w", MPI.COMM_WORLD) as file:
    file.write_attribute("/openPMD", "1.1.0")
    file.write_attribute("/date", f"12:00:0{MPI.COMM_WORLD.rank}")""", ranks=2)
    assert published(site.pool, "dated", 0).attributes["/date"] == "12:00:00"


def test_an_attribute_is_read_in_its_latest_type(site):
    site.use_pool(Name="retyped", Finish="false")
    site.python("""
for number, time in enumerate([np.int32(0), 0.5, np.float32(0.5)]):
    io.remove_all_attributes()
    with adios2.Stream(io, f"out{number}.bp", "w") as file:
        file.write_attribute("times", np.array([time, time]))""")
    site.pool.run("close", "retyped")
    assert site.python("""
with adios2.Stream(io, "retyped", "r") as file:
    for _ in file.steps():
        print(file.read_attribute("times")[0], file.read_attribute("times").dtype)
""").stdout.splitlines() == ["0 int32", "0.5 float64", "0.5 float32"]


def test_strings_may_have_control_characters(site):
    dumps = []
    for choose in lambda: site.use("BP5"), site.use_pool:
        choose()
        site.python(r"""
with adios2.Stream(io, "controls.bp", "w") as file:
    file.write("phase", "warm\0\0")
    file.write_attribute("banner", '\x1b[1m"Solver"')
    file.write_attribute("lines", ["a", "\x07"])""")
        dumps.append(site.dump("controls.bp"))
    assert dumps[0] == dumps[1] and "\x1b" in "".join(dumps[1])


def test_a_disputed_attribute_does_not_keep_its_earlier_value(site):
    site.use_pool()
    site.python("""
from mpi4py import MPI
adios = adios2.Adios("adios2.xml", MPI.COMM_WORLD)
io = adios.declare_io("output")
with adios2.Stream(io, "stale.bp", "w", MPI.COMM_WORLD) as file:
    for _ in file.steps(2):
        io.remove_all_attributes()
        file.write_attribute("now", str(file.current_step() * (1 + MPI.COMM_WORLD.rank)))
""", ranks=2, check=False)
    assert "now" not in published(site.pool, "stale", 1).attributes
    assert site.python("""
with adios2.Stream(io, "stale.bp", "r") as file:
    print(*("now" in file.available_attributes() for _ in file.steps(2)))""").stdout == "True False\n"
