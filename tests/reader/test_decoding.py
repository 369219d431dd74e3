"""xarray and exports give the values that were sent, whatever their attributes, units and size."""

import subprocess
import sys
from xml.etree import ElementTree

import numpy as np
import pytest
import xarray
import zarr
from numpy.testing import assert_allclose, assert_array_equal

import tidepool
from reader.exporting import both, export
from support.exports import read_series, values_of
from tidepool import Field


@pytest.mark.parametrize("name, old, new", [("scale_factor", 0.5, 2), ("add_offset", 1, None),
                                            ("missing_value", None, 7), ("calendar", "noleap", "julian")])
def test_a_timeline_is_never_decoded_with_another_runs_attributes(write, tmp_path, name, old, new):
    for first, value in enumerate([old, new]):
        fields = {"t": Field((2,), "int16", 1, attributes={} if value is None else {name: value}),
                  "same": Field((2,), "int16", 1, attributes={"scale_factor": [2, 2.0][first]})}
        path = write(name, fields, [dict.fromkeys(fields, np.int16([7, 8]))], str(first), first)
    with pytest.raises(ValueError, match=f"changes the {name} of 't'"):
        xarray.open_dataset(path, engine="tidepool", timeline=True)
    assert f"changes the {name}" in export(path, tmp_path / "all", "--timeline", check=False).stderr
    export(path, tmp_path / "same", "--timeline", "--field", "same")
    assert_array_equal(xarray.open_zarr(tmp_path / "same")["same"], [[14, 16]] * 2)
    export(path, tmp_path / "vtk", "--timeline", kind="--vtk")  # Each image has its own run's.


@pytest.mark.filterwarnings("ignore::tidepool.LeftOutWarning")
def test_dask_tells_apart_the_labels_of_runs_that_the_same_arguments_opened(write):
    opened = []
    for first in 0, 2:
        path = write("labels", {"u": Field((1,), "int8", 1)}, [{"u": np.int8([0])}] * 2, str(first), first,
                     lambda step: {"time": step / 2, "cycle": 10 * step})
        opened.append(xarray.open_dataset(path.parent, engine="tidepool", simulation="labels", chunks={}))
    joined = xarray.concat(opened, "step").compute()
    assert_array_equal(joined["time"], [0, 0.5, 1, 1.5])
    assert_array_equal(joined["cycle"], [0, 10, 20, 30])


def test_missing_value_masks_exactly_its_cells_or_is_refused(write, tmp_path):
    def field(**options):
        return Field((400,), "float32", 1, attributes={"missing_value": -999.9}, **options)

    values = np.linspace(-1000, -999.8, 400, dtype="float32")
    values[::4] = -999.9
    for fill in None, 1e20:
        with pytest.raises(ValueError, match="fill_value"):
            write("sea", {"sst": field(abs_error=0.01, fill_value=fill)}, [{"sst": values}])
    fields = {"exact": field(lossless=True), "filled": field(abs_error=0.01, fill_value=-999.9)}
    for dataset in both(write("sea", fields, [dict.fromkeys(fields, values)]), tmp_path):
        for name in fields:
            assert_array_equal(dataset[name][0].isnull(), values == np.float32(-999.9))


def test_durations_and_what_names_no_date_stay_numbers(write, tmp_path):
    units = ["days", "hours", "minutes", "seconds", "milliseconds", "microseconds", "nanoseconds",
             "days since 2001-02-29", "m since 2000-01-01", "months since 2000-01-01", "s since 0"]
    values = np.array([1e-12, 2.5e-10, 1.5, 3e12])
    fields = {text: Field((4,), "float64", 1, lossless=True, units=text) for text in units}
    direct, exported = both(write("durations", fields, [dict.fromkeys(fields, values)]), tmp_path)
    for text in units:
        assert direct[text].attrs["units"] == exported[text].attrs["declared_units"] == text
        assert_array_equal(exported[text][0].values, values, strict=True)


def test_dates_are_known_in_every_usual_spelling(write, tmp_path):
    dates = {"seconds since 1970-01-01T00:00:00+00:00": "1970-01-01T00:00:01",
             "seconds since 2010-01-01 00:00:00 0:00": "2010-01-01T00:00:01",
             "hours since 2010-01-01 12:00 5:30": "2010-01-01T07:30",
             "hours since 1900-01-01 00:00:0.0": "1900-01-01T01",
             "seconds since 1992-10-8 15:15:42.5 -6:00": "1992-10-08T21:15:43.5",
             "s since 2000-01-01": "2000-01-01T00:00:01", "Days since 2000-1-1 6:0 UTC": "2000-01-02T06",
             "nanoseconds since 2000-02-29": "2000-02-29T00:00:00.000000001",
             "min  since  2000-03": "2000-03-01T00:01", "days since 19990101": "1999-01-02"}
    fields = {f"t{n}": Field((1,), "float64", 1, lossless=True, units=text) for n, text in enumerate(dates)}
    path = write("dates", fields, [dict.fromkeys(fields, np.ones(1))])
    for dataset in both(path, tmp_path, decode_times=True):
        for name, field in fields.items():
            assert dataset[name].values[0, 0] == np.datetime64(dates[field.units]), field.units


@pytest.mark.parametrize("dtype", ["int64", "uint64"])
def test_64_bit_integers_are_never_rounded(write, tmp_path, dtype):
    values = np.array([2**53 + 1, np.iinfo(dtype).max - 1, np.iinfo(dtype).min + 1, 9], dtype)
    fields = {"rare": Field((4,), dtype, 1, every=2), "filled": Field((4,), dtype, 1, every=2, fill_value=9),
              "missing": Field((4,), dtype, 1, attributes={"missing_value": 9}),
              "small": Field((4,), dtype, 1, every=2, fill_value=9)}
    small = values % values.dtype.type(10)
    due = {**dict.fromkeys(fields, values), "small": small}
    path = write(dtype, fields, [due, {"missing": values}, {**due, "rare": values[::-1]}], first=5,
                 labels=lambda step: {"cycle": 2**60 + 1} if step == 5 else {"time": 0.5})
    with pytest.warns(xarray.SerializationWarning) as warned:
        direct, exported = both(path, tmp_path)
    assert [str(note.message).split()[0] for note in warned] == ["`cycle`", "'filled'", "'missing'"]
    xarray.testing.assert_identical(direct, exported)
    for dataset in direct, exported:
        assert_array_equal(dataset["rare"]["step_rare"], [5, 7])
        assert_array_equal(dataset["rare"].values, np.stack([values, values[::-1]]), strict=True)
        assert dataset["filled"].values.tolist() == [values.tolist(), [9] * 4, values.tolist()]
        assert dataset["missing"].values.tolist() == [values.tolist()] * 3
        assert dataset["filled"].declared_fill_value == dataset["missing"].declared_missing_value == 9
        assert_array_equal(dataset["small"][:2], [np.where(small == 9, np.nan, small), [np.nan] * 4])


def test_chunks_of_widened_integers_keep_to_the_limit(write, tmp_path):
    fields = {"rare": Field((9, 1024, 1024), "int8", 1, every=2), "u": Field((1,), "int8", 1)}
    path = write("widened", fields, [{"rare": np.ones((9, 1024, 1024), "int8"), "u": np.int8([0])},
                                     {"u": np.int8([0])}])
    export(path, tmp_path)
    rare = zarr.open(str(tmp_path), "r")["rare"]
    assert np.prod(rare.chunks) * rare.itemsize <= 64 << 20
    assert (rare[0] == 1).all()


def test_vtk_keeps_attributes_whose_names_are_taken_and_writes_well_formed_xml(write, tmp_path):
    name = "a\ufffe\uffff"
    fields = {name: Field((2,), "int8", 1), "u": Field((2,), "int8", 1, units="m")}
    path = write("notes", fields, [dict.fromkeys(fields, np.int8([1, 2]))], labels=lambda step: {"time": 0.5},
                 attributes={"time": 11, "time_": 12, "step": 13, "u.units": 14, name: 15})
    export(path, tmp_path, kind="--vtk")
    file, = tmp_path.glob("*/*.vti")
    ElementTree.fromstring(file.read_bytes().split(b"<AppendedData")[0] + b"</VTKFile>")
    image = read_series(tmp_path / "notes.pvd")[0.5]
    escaped = "a%EF%BF%BE%EF%BF%BF"
    notes = {"time": 0.5, "time__": 11, "time_": 12, "step": 0, "step_": 13, "u.units": "m", "u.units_": 14,
             escaped: 15}
    assert {key: image.GetFieldData().GetAbstractArray(key).GetValue(0) for key in notes} == notes
    assert_array_equal(values_of(image, escaped).ravel(), [1, 2])


def test_one_component_takes_no_memory_for_the_others(write):
    shape, parts = (32, 128, 128), np.arange(64, dtype="float32")
    path = write("flame", {"y": Field(shape, "float32", 1, abs_error=1e-3, components=64)},
                 [{"y": np.broadcast_to(parts, (*shape, 64))}])
    field = tidepool.results(path.parent)["flame"][0]["y"]
    for some in 3, slice(60, 2, -7), [5, 1, 5], slice(0):
        assert_allclose(field[:1, ::9, :1, some][0, :, 0], [parts[some]] * 15, atol=1e-3)
    measure = ("import re, sys, tidepool\n"
               "peak = lambda: int(re.search(r'VmHWM:\\s*(\\d+)', open('/proc/self/status').read())[1])\n"
               "field = tidepool.results(sys.argv[1])['flame'][0]['y']\n"
               "before = peak()\n"
               "field.read((..., 3), threads=1)\n"
               "print(peak() - before)")
    assert int(subprocess.check_output([sys.executable, "-c", measure, path.parent])) < 32 << 10  # KiB
