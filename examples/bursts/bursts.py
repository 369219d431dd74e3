"""Keeps only the bursts of a turbulent flow. Usage: bursts.py POOL [STEPS]

Kolmogorov's flow is a periodic square of fluid that is pushed sideways in bands. It is quiet for long spells,
and now and then bursts into small eddies. The solver sends every step. The pool derives the squared
vorticity, keeps the velocity only while that is high, and keeps the statistics and pictures of all steps.
"""

import sys
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

import tidepool

SIDE, REYNOLDS, BANDS, DT, UPDATES_IN_A_STEP = 48, 40, 4, 0.02, 50


def velocities() -> Iterator[list[NDArray[np.float64]]]:
    """Advances the vorticity's spectrum by Heun's method, with the viscosity integrated exactly."""
    ky, kx = np.meshgrid(np.fft.fftfreq(SIDE, 1 / SIDE), np.arange(SIDE // 2 + 1), indexing="ij")
    squares = kx**2 + ky**2
    resolved = (np.maximum(abs(kx), abs(ky)) < SIDE / 3) & (squares > 0)
    to_velocity = [1j * ky / np.maximum(squares, 1), -1j * kx / np.maximum(squares, 1)]
    y = np.linspace(0, 2 * np.pi, SIDE, endpoint=False)[:, None] + np.zeros(SIDE)
    push, decay = np.fft.rfft2(-BANDS * np.cos(BANDS * y)), np.exp(-squares * DT / REYNOLDS)

    def change(spin: NDArray[np.complex128]) -> NDArray[np.complex128]:
        u, v, along_x, along_y = (np.fft.irfft2(factor * spin) for factor in (*to_velocity, 1j * kx, 1j * ky))
        return np.asarray(resolved * (push - np.fft.rfft2(u * along_x + v * along_y)))

    spin = resolved * np.fft.rfft2(np.random.default_rng(0).standard_normal((SIDE, SIDE)))
    while True:
        for _ in range(UPDATES_IN_A_STEP):
            first = change(spin)
            spin = decay * (spin + DT / 2 * first) + DT / 2 * change(decay * (spin + DT * first))
        yield [np.fft.irfft2(factor * spin) for factor in to_velocity]


def main(pool_file: str, steps: int = 500) -> None:
    derive = {"enstrophy": tidepool.Derived("vorticity(u, v)**2", store=False, pictures=True)}
    with tidepool.connect(pool_file) as pool:
        sim = pool.open("bursts", writer=0, writers=1, derive=derive, keep_if="mean(enstrophy) > 6")
        for number, velocity in zip(range(steps), velocities()):
            with sim.step(number, time=(number + 1) * UPDATES_IN_A_STEP * DT) as step:
                for name, values in zip("uv", velocity):
                    step.put(name, values, abs_error=1e-4, spacing=[2 * np.pi / SIDE] * 2, periodic=True)
        sim.finish(steps - 1)
    print('The pool is thinning "bursts". Its summaries("u") tells which steps it has kept.')


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:]))
