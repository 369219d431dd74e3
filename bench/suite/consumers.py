"""How long after a step is due live consumers have read it from S3."""

import json
import sys

from harness.service import running_service
from support.s3 import NOT_INSTALLED

from suite.pool import LEAST_HELPERS
from suite.setting import BUILD, ROOT, Figures, Setting, Unavailable, output_of, pinned
from suite.slow_s3 import slow_s3


def due_to_read(setting: Setting, runs: int) -> Figures:
    helpers = max(LEAST_HELPERS, len(setting.service_cores))
    with slow_s3(0) as store, setting.folder() as folder:
        if not store:
            raise Unavailable(NOT_INSTALLED)
        with running_service(setting.tidepool, folder / "pool", helpers, pinned(setting.service_cores),
                             ["--store", store]) as pool:
            output = output_of(*pinned(setting.rank_cores), sys.executable,
                               ROOT / "bench" / "upkeep" / "time_consumers.py", pool.folder,
                               setting.scaled(runs), PYTHONPATH=str(BUILD / "python"))
    return dict(json.loads(output))
