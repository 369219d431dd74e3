"""What the tests of several users share."""

import contextlib
import json
import os
from types import SimpleNamespace

from support.build import run_tidepool


def as_user(pool, user):
    return SimpleNamespace(file=pool.token(user))


def usage_of(store):
    return json.loads(run_tidepool("usage", store, "--json").stdout)["users"]


def bytes_in(folder):
    total = 0
    for parent, _, files in os.walk(folder):
        for file in files:
            with contextlib.suppress(FileNotFoundError):
                total += os.path.getsize(os.path.join(parent, file))
    return total
