"""What netCDF's tools and xarray make of exports, also of runs whose steps and restarts differ."""

import errno
import itertools

import netCDF4
import numpy as np
import pytest
import xarray

import tidepool
from faults.rig.shim import Call, Shim
from support import whole_steps
from support.build import TIDEPOOL, run_program
from support.writing import noise

simulation = whole_steps.simulation
DAYS = "days since 2000-01-01"


def put_ones(step):
    step.put("u", np.ones((2, 2)))


def datasets(simulation):
    direct = [xarray.open_dataset(simulation.path, engine="tidepool", chunks=size) for size in (None, {})]
    return [*direct, xarray.open_zarr(simulation.export("zarr")),
            xarray.load_dataset(simulation.export("netcdf"), engine="netcdf4")]


def assert_nothing_masked(file):
    with netCDF4.Dataset(file) as data:
        masked = {name: np.ma.count_masked(values[:]) for name, values in data.variables.items()}
    assert not any(masked.values())


def test_a_valid_range_masks_no_lossy_cell_that_was_sent_within_it(simulation):
    def fill(step):
        for at, bound in enumerate([1e-4, 1e-3, 3e-3, 3e-2]):
            step.put(f"ice{at}", noise((32, 32)).clip(0, 1), abs_error=bound,
                     attributes={"valid_range": [0.0, 1.0]})

    simulation.write([0], fill)
    assert_nothing_masked(simulation.export("netcdf"))


def test_a_later_valid_range_masks_no_earlier_step(simulation):
    simulation.write([0, 1], lambda step: step.put("u", np.full(2, step.number + 0.5),
                                                   attributes={"valid_min": float(step.number)}))
    assert_nothing_masked(simulation.export("netcdf"))


def test_an_exported_bound_holds_for_steps_with_different_kinds_of_bound(simulation):
    sent = np.stack([1e6 * noise((16, 16)), noise((16, 16))])
    bounds = [{"pointwise_error": 1e-3}, {"abs_error": 1e-5}]
    simulation.write([0, 1], lambda step: step.put("u", sent[step.number], **bounds[step.number]))
    u = xarray.load_dataset(simulation.export("netcdf"), engine="netcdf4")["u"]
    error = abs(u.values - sent).max()
    assert list(u.attrs) == ["tidepool_abs_error"] and error <= u.tidepool_abs_error < 4 * error


def test_cdo_weighs_a_timeline_by_the_bounds_of_its_static_grid(simulation):
    def fill(step):
        for axis, units, places, bounds in (("lat", "north", [-10, 40], [[-90, 30], [30, 90]]),
                                            ("lon", "east", [90, 270], [[0, 180], [180, 360]])):
            step.put(axis, np.float64(places), static=True, units=f"degrees_{units}",
                     attributes={"bounds": f"{axis}_bnds"})
            step.put(f"{axis}_bnds", np.float64(bounds), static=True, axes=(axis, "nb"))
        step.put("tas", np.float64([[0, 0], [100, 100]]), axes=("lat", "lon"))

    def means(*options):
        file = simulation.export("netcdf", *options)
        found = run_program("cdo", "-s", "output", "-fldmean", "-selname,tas", file).stdout.split()
        file.unlink()
        return found

    for number, run in enumerate("ab"):
        simulation.write([number], fill, run, time_units=DAYS)
    [alone] = means("--run", "a")
    assert means("--timeline") == [alone, alone]
    assert means("--timeline", "--field", "tas") == [alone, alone]


def test_cdo_reads_a_timeline_whose_curvilinear_grid_changes(simulation):
    def fill(step):
        for axis, units in ("lat", "north"), ("lon", "east"):
            step.put(axis, 10 * noise((4, 4), seed=step.number), static=True, units=f"degrees_{units}")
        step.put("tas", np.ones((4, 4)), attributes={"coordinates": "lat lon"})

    for number in range(4):
        simulation.write([number], fill, str(number), time_units=DAYS)
    file = simulation.export("netcdf", "--timeline")
    means = run_program("cdo", "-s", "output", "-fldmean", "-selname,tas", file)
    assert means.stdout.split() == ["1"] * 4
    assert "tas:coordinates" not in run_program("ncdump", "-h", file).stdout
    assert xarray.load_dataset(file, engine="netcdf4")["tas"]["lat"].dims == ("time", "y", "x")


def test_static_scalars_texts_and_tables_have_no_step_dimension(simulation):
    def fill(step):
        put_ones(step)
        if step.number == 0:
            step.put("height", 2.0, static=True)
            step.put("seed", 2**60 + 1, static=True)
            step.put("case", "jet", static=True)
            step.append("probes", {"x": [1.0, 2.0]}, static=True)

    simulation.write([0, 1], fill)
    for dataset, slash in zip(datasets(simulation), ["/", "/", "%2F", "_"]):
        assert [dataset[name].values.tolist() for name in ("height", "seed", "case", f"probes{slash}x")] == [
            2, 2**60 + 1, "jet", [1, 2]]


def test_a_run_without_time_units_does_not_take_those_of_its_restart(simulation):
    simulation.write([0, 1], put_ones, "a")
    simulation.write([2], put_ones, "b", time_units=DAYS)
    with pytest.warns(xarray.SerializationWarning, match="step 2 of .*/b changes `time_units`"):
        assert xarray.open_dataset(simulation.path, engine="tidepool", timeline=True)["time"].dtype == float


@pytest.mark.parametrize("calendar, later", [
    ("martian", []), ("noleap", [np.nan]), ("standard", [4e8]), ("standard", [np.nan, 2e5])])
def test_times_that_xarray_cannot_decode_stay_numbers(simulation, connect, calendar, later):
    times = [1, *later]
    sim = connect(simulation.pool.file).open(simulation.name, writer=0, writers=1,
                                             attributes={"time_units": DAYS, "calendar": calendar})
    for number, time in enumerate(times):
        with sim.step(number, time=None if np.isnan(time) else time) as step:
            put_ones(step)
    sim.finish(number)
    for dataset in (xarray.open_zarr(simulation.export("zarr")),
                    xarray.load_dataset(simulation.export("netcdf"), engine="netcdf4")):
        np.testing.assert_equal(dataset["time"].values, times)


def fields_of_days(simulation, later, options):
    """As xarray gives them. The second step has the values `later`, or lacks the field."""
    steps = iter([[1, 2], later])

    def fill(step):
        put_ones(step)
        if values := next(steps):
            step.put("onset", np.array(values, float), units=DAYS, **options)

    simulation.write([0, 1], fill)
    return [dataset["onset"].values.ravel() for dataset in (
        xarray.open_zarr(simulation.export("zarr")),
        xarray.load_dataset(simulation.export("netcdf"), engine="netcdf4"),
        xarray.load_dataset(simulation.path, engine="tidepool", decode_times=True))]


NOLEAP = {"attributes": {"calendar": "noleap"}}


@pytest.mark.parametrize("later, options, read", [
    ([3, 1e9], {}, [1, 2, 3, 1e9]), ([-1e9, 3], {}, [1, 2, -1e9, 3]), ([3, np.inf], {}, [1, 2, 3, np.inf]),
    ([np.nan, 2e5], {}, [1, 2, np.nan, 2e5]), ([-9, 2e5], {"fill_value": -9}, [1, 2, np.nan, 2e5]),
    ([-9, 2e5], {"attributes": {"missing_value": -9.0}}, [1, 2, np.nan, 2e5]),
    ([3, 4], {"attributes": {"scale_factor": 1e9}}, [1e9, 2e9, 3e9, 4e9]),
    ([3, 2e5], {}, [1, 2, 3, 2e5]), ([-2e5, 3], {}, [1, 2, -2e5, 3]),
    ([3, np.nan], NOLEAP, [1, 2, 3, np.nan]), (None, NOLEAP, [1, 2, np.nan, np.nan]),
    ([3], NOLEAP, [1, 2, 3, np.nan])])
def test_a_field_s_times_that_xarray_cannot_decode_stay_numbers(simulation, later, options, read):
    for values in fields_of_days(simulation, later, options):
        np.testing.assert_equal(values, read)


@pytest.mark.parametrize("last, options, date", [
    (9e4, {}, "2246-05-31"), (365_000, NOLEAP, "3000-01-01"), (np.nan, {}, "NaT"),
    (1e20, {"fill_value": 1e20}, "NaT"), (1e20, {"attributes": {"missing_value": 1e20}}, "NaT")])
def test_a_field_that_xarray_can_decode_keeps_its_dates(simulation, last, options, date):
    for values in fields_of_days(simulation, [3, last], options):
        assert [str(value)[:10] for value in values] == ["2000-01-02", "2000-01-03", "2000-01-04", date]


def test_a_far_time_is_seen_behind_a_farther_missing_value(simulation):
    values = fields_of_days(simulation, [3, 2e5, 1e20], {"attributes": {"missing_value": 1e20}})[0]
    assert str(values[4]).startswith(("2547-", "200000"))


def test_a_timeline_keeps_the_calendar_on_which_its_runs_agree(simulation):
    for run, numbers, units in ("a", [0, 1], DAYS), ("b", [2], DAYS + " 00:00:00"):
        simulation.write(numbers, put_ones, run, interval=360.0, time_units=units, calendar="360_day")
    file = simulation.export("netcdf", "--timeline", "--time-units", DAYS)
    dates = [str(date)[:10] for date in xarray.load_dataset(file, engine="netcdf4")["time"].values]
    assert dates == ["2000-01-01", "2001-01-01", "2002-01-01"]


def test_cdo_dates_steps_that_are_counted_in_months(simulation):
    simulation.write([0, 12], put_ones, time_units="months since 2000-01-01")
    dates = run_program("cdo", "-s", "showdate", simulation.export("netcdf")).stdout.split()
    assert dates == ["2000-01-01", "2001-01-01"]


@pytest.mark.parametrize("text, calendar, instant", [
    ("2000-01-01 12", "noleap", "2000-01-01T12:00:00"), ("2000/1/2", "standard", "2000-01-02T00:00:00"),
    ("2000-02-28  20:00 -6:30", "365_day", "2000-03-01T02:30:00"),
    ("2001-01-01T1+2", "360_day", "2000-12-30T23:00:00"), ("19990203", "noleap", "1999-02-03T00:00:00")])
def test_all_readers_take_a_reference_date_alike(simulation, text, calendar, instant):
    simulation.write([0], put_ones, time_units=f"hours since {text}", calendar=calendar)
    for dataset in datasets(simulation):
        assert str(dataset["time"].values[0]).replace(" ", "T")[:19] == instant
    dates = run_program("cdo", "-s", "showtimestamp", simulation.folder / "export.netcdf")
    assert dates.stdout.split() == [instant]


def test_a_table_with_no_rows_adds_no_record_dimension(simulation):
    def fill(step):
        put_ones(step)
        step.append("positrons", {"x": np.zeros(0), "id": np.zeros(0, int)})

    simulation.write([0, 1], fill, time_units=DAYS)
    with netCDF4.Dataset(simulation.export("netcdf")) as data:
        unlimited = [name for name, dimension in data.dimensions.items() if dimension.isunlimited()]
        assert data["positrons_x"][:].count() == data["positrons_id"][:].count() == 0
    assert unlimited == ["time"]
    run_program("ncra", "export.netcdf", "mean.nc", cwd=simulation.folder)


def test_any_write_may_fail_for_want_of_room(simulation, tmp_path):
    simulation.write([0], put_ones)
    shim, file = Shim(tmp_path / "rule"), tmp_path / "out/full.nc"
    file.parent.mkdir()
    for passed in itertools.count():
        shim.set(Call.WRITE, file, skipped=passed, error=errno.ENOSPC)
        done = run_program(TIDEPOOL, "export", simulation.pool.store, simulation.name, "--netcdf", file,
                           env=shim.variables, check=False)
        if not shim.has_struck():
            break
        assert done.returncode == 1 and "No space left" in done.stderr, (passed, done.stderr)
        assert not any(file.parent.iterdir())
    assert passed > 3 and done.returncode == 0


def test_a_complex_value_lacks_data_only_if_both_parts_do(simulation):
    simulation.write([0], lambda step: step.put("z", np.array([1, 0, 4j]), fill_value=0))
    data = xarray.load_dataset(simulation.export("netcdf"), engine="netcdf4")
    np.testing.assert_equal([data["z_real"][0].values, data["z_imag"][0].values],
                            [[1, np.nan, 0], [0, np.nan, 4]])


def test_a_table_whose_name_has_a_space_keeps_its_size_as_a_coordinate(simulation):
    simulation.write([0], lambda step: step.append("hot ions", {"x": [1.0]}))
    assert [set(dataset.coords) for dataset in datasets(simulation)] == [
        {"step", "time", "hot_ions_size"}] * 4


def test_a_text_that_becomes_bytes_is_left_out(simulation):
    simulation.write([0, 1], lambda step: step.put("u", np.uint8([97, 98]) if step.number else "ab"))
    with pytest.warns(tidepool.LeftOutWarning, match="step 1 .* changes the kind of 'u'"):
        assert not xarray.open_dataset(simulation.path, engine="tidepool").data_vars


def test_a_whole_scale_factor_truncates_nothing(simulation):
    simulation.write([0], lambda step: step.put("u", np.array([0.125]), attributes={"scale_factor": 100}))
    for dataset in datasets(simulation):
        assert dataset["u"].values.tolist() == [[12.5]]
        assert isinstance(dataset["u"].encoding["scale_factor"], float), "newer xarrays take its type"


def ncdump_of_zarr(simulation, *options):
    def fill(step):
        step.put("u", np.arange(3.0))
        step.put("height", 2.5, static=True)

    simulation.write([0], fill)
    return run_program("ncdump", f"file://{simulation.export('zarr', *options)}#mode=zarr,file", check=False)


def test_ncdump_reads_a_static_scalar_in_zarr(simulation):
    done = ncdump_of_zarr(simulation)
    assert done.returncode == 0 and "height = 2.5 ;" in done.stdout and "0, 1, 2 ;" in done.stdout


def test_ncdump_reads_compressed_zarr_rightly_or_fails(simulation):
    done = ncdump_of_zarr(simulation, "--compress", "--field", "u")
    assert "0, 1, 2 ;" in done.stdout if done.returncode == 0 else done.returncode == 1


def test_a_file_system_without_hard_links_takes_the_file(simulation, tmp_path):
    simulation.write([0], put_ones)
    file, trace = tmp_path / "out.nc", tmp_path / "trace"
    run_program("strace", "-f", "-qq", "-o", trace, "-e", "trace=linkat,renameat2",
                "-e", "inject=linkat:error=EPERM", "-e", "inject=renameat2:error=EINVAL",  # As on FUSE.
                TIDEPOOL, "export", simulation.pool.store, simulation.name, "--netcdf", file)
    assert "INJECTED" in trace.read_text() and xarray.load_dataset(file)["u"].sum() == 4
