"""Writes a declared run from whole arrays, and opens it as datasets."""

import numpy as np
import xarray

import tidepool
from support.build import run_tidepool
from support.writing import uneven_blocks


def write(pool, name, fields, steps, run="0", first_step=0, encode="helper"):
    """`steps` has each step's arrays by field. One that is declared in 3**n blocks is cut unevenly."""
    with tidepool.connect(pool.file, encode=encode) as client:
        sim = client.open(name, run, first_step, fields=fields)
        for step, arrays in enumerate(steps, first_step):
            for field, values in arrays.items():
                cells = np.empty(fields[field].shape, bool)
                blocks = [(0, [0] * cells.ndim, cells)]
                if fields[field].blocks > 1:
                    blocks = uneven_blocks(cells, np.random.default_rng(step))
                for number, start, box in blocks:
                    part = values[tuple(slice(low, low + size) for low, size in zip(start, box.shape))]
                    sim.put(step, field, number, start, part)
    found = tidepool.results(pool.store).run(name, run)
    found.wait(first_step + len(steps) - 1, timeout=60)
    return found


def datasets(pool, name, folder, timeline=False):
    """From the backend, and from an export to Zarr."""
    run_tidepool("export", pool.store, name, "--zarr", folder, *["--timeline"] * timeline)
    direct = xarray.open_dataset(pool.store / name, engine="tidepool", timeline=timeline)
    return direct, xarray.open_zarr(folder)
