"""job.py TOKEN NAME ENCODE STEPS: sends noise, and prints "saved" for each step and why any send is not."""

import sys

import numpy as np

import tidepool

BLOCKS = 4

token, name, encode, steps = sys.argv[1:]
values = np.random.default_rng(0).standard_normal((4, 64, 64), "float32")
field = tidepool.Field((4 * BLOCKS, 64, 64), "float32", BLOCKS, lossless=True)
with tidepool.connect(token, encode=encode) as client:
    run = client.open(name, fields={"f": field})
    for step in range(int(steps)):
        for block in range(BLOCKS):
            while not run.send(step, "f", block=block, start=(4 * block, 0, 0), data=values):
                print(tidepool.last_error(), flush=True)
        print("saved", flush=True)
