"""What an ADIOS2 reader asks of the store while it waits."""

import time
from concurrent.futures import ThreadPoolExecutor

import tidepool
from support.folder_bucket import CREDENTIALS, serve_folder
from support.processes import wait_until

READ = """
with adios2.Stream(io, "quiet.bp", "r") as file:
    print(*(file.read("n") for _ in file.steps()))
"""


def test_a_reader_that_waits_slows_down_and_still_sees_a_restart(site):
    store = site.pool.store
    with serve_folder(store.parent) as server, ThreadPoolExecutor(1) as threads:
        site.use_pool(Pool=f"s3://{store.name}?{server.endpoint}")
        with tidepool.connect(site.pool.file) as client:
            client.open("quiet", "dead", writer=0, writers=1)
            reader = threads.submit(site.python, READ, **CREDENTIALS)
            wait_until(lambda: server.asked or reader.done(), 60, what="the reader to begin")
            time.sleep(12)
            before, began = len(server.asked), time.monotonic()
            time.sleep(4)
            made, seconds = len(server.asked) - before, time.monotonic() - began
            restart = client.open("quiet", "next", writer=0, writers=1)
            with restart.step(0) as step:
                step.put("n", 7)
            restart.finish(0)
        assert reader.result().stdout == "7\n"
    one_look = 40  # For what gives no sign. It reads the whole timeline.
    assert made <= seconds + 1 + one_look
