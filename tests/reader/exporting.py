"""Exports of a simulation, which is given as its folder in a store."""

import xarray

from support.build import run_tidepool


def export(simulation, folder, *options, kind="--zarr", **more):
    return run_tidepool("export", simulation.parent, simulation.name, kind, folder, *options, **more)


def both(simulation, folder, **options):
    """From the xarray backend, and from an export to Zarr."""
    export(simulation, folder)
    return xarray.open_dataset(simulation, engine="tidepool", **options), xarray.open_zarr(folder)
