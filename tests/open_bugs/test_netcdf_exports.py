"""Exports that netCDF's tools and xarray misread."""

import netCDF4
import numpy as np
import xarray

from open_bugs.expecting import expect, open_bug
from support import whole_steps
from support.build import run_program
from support.writing import noise

simulation = whole_steps.simulation
DAYS = "days since 2000-01-01"


def put_ones(step):
    step.put("u", np.ones((2, 2)))


def expect_nothing_masked(file):
    with netCDF4.Dataset(file) as data:
        masked = {name: np.ma.count_masked(values[:]) for name, values in data.variables.items()}
    expect(not any(masked.values()), f"masked cells: {masked}")


@open_bug("valid_range is not widened by the error bound")
def test_a_valid_range_masks_no_lossy_cell_that_was_sent_within_it(simulation):
    def fill(step):
        for at, bound in enumerate([1e-4, 1e-3, 3e-3, 3e-2]):
            step.put(f"ice{at}", noise((32, 32)).clip(0, 1), abs_error=bound,
                     attributes={"valid_range": [0.0, 1.0]})

    simulation.write([0], fill)
    expect_nothing_masked(simulation.export("netcdf"))


@open_bug("the last step's valid_min is exported for all steps")
def test_a_later_valid_range_masks_no_earlier_step(simulation):
    simulation.write([0, 1], lambda step: step.put("u", np.full(2, step.number + 0.5),
                                                   attributes={"valid_min": float(step.number)}))
    expect_nothing_masked(simulation.export("netcdf"))


@open_bug("the absolute bound of some steps is stated for all")
def test_an_exported_bound_holds_for_steps_with_different_kinds_of_bound(simulation):
    sent = np.stack([1e6 * noise((16, 16)), noise((16, 16))])
    bounds = [{"pointwise_error": 1e-3}, {"abs_error": 1e-5}]
    simulation.write([0, 1], lambda step: step.put("u", sent[step.number], **bounds[step.number]))
    u = xarray.load_dataset(simulation.export("netcdf"), engine="netcdf4")["u"]
    error = abs(u.values - sent).max()
    expect(error <= u.attrs.get("tidepool_abs_error", np.inf), f"an error of {error} under {u.attrs}")


@open_bug("a timeline gives static fields steps, even if all runs have the same values")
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
    alone, joined = means("--run", "a"), means("--timeline")
    expect(joined == 2 * alone, f"one run has the mean {alone}, and the timeline {joined}")


@open_bug("only static fields of boxes are kept free of steps")
def test_a_static_scalar_has_no_step_dimension(simulation):
    def fill(step):
        put_ones(step)
        if step.number == 0:
            step.put("height", 2.0, static=True)

    simulation.write([0, 1], fill)
    height = xarray.open_dataset(simulation.path, engine="tidepool")["height"]
    expect(height.dims == (), height.dims)


@open_bug("the calendar is dropped with units that differ")
def test_a_timeline_keeps_the_calendar_on_which_its_runs_agree(simulation):
    for run, numbers, units in ("a", [0, 1], DAYS), ("b", [2], DAYS + " 00:00:00"):
        simulation.write(numbers, put_ones, run, interval=360.0, time_units=units, calendar="360_day")
    file = simulation.export("netcdf", "--timeline", "--time-units", DAYS)
    dates = [str(date)[:10] for date in xarray.load_dataset(file, engine="netcdf4")["time"].values]
    expect(dates == ["2000-01-01", "2001-01-01", "2002-01-01"], dates)


@open_bug('"months since" is exported as "months after"')
def test_cdo_dates_steps_that_are_counted_in_months(simulation):
    simulation.write([0, 12], put_ones, time_units="months since 2000-01-01")
    dates = run_program("cdo", "-s", "showdate", simulation.export("netcdf")).stdout.split()
    expect(dates == ["2000-01-01", "2001-01-01"], dates)


@open_bug("the reference date is passed on in a spelling that cftime reads only in part")
def test_a_reference_date_keeps_an_hour_without_minutes(simulation):
    simulation.write([0], put_ones, time_units="hours since 2000-01-01 12", calendar="noleap")
    [date] = xarray.open_dataset(simulation.path, engine="tidepool")["time"].values
    expect(str(date) == "2000-01-01 12:00:00", date)


@open_bug("a dimension of length 0 becomes a second record dimension, which crashes ncra")
def test_a_table_with_no_rows_adds_no_record_dimension(simulation):
    def fill(step):
        put_ones(step)
        step.append("positrons", {"x": np.zeros(0)})

    simulation.write([0, 1], fill, time_units=DAYS)
    with netCDF4.Dataset(simulation.export("netcdf")) as data:
        unlimited = [name for name, dimension in data.dimensions.items() if dimension.isunlimited()]
    expect(unlimited == ["time"], unlimited)
