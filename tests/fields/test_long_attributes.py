import numpy as np
import pytest

import tidepool
from support.writing import published


def test_a_declaration_with_as_many_attributes_as_it_may_have(shared_pool):
    """It is more than etcd takes, and in the form that is longest on the wire."""
    of_field = {f"{number:05}": number + 0.1 for number in range(32767)}
    table = [0.1] * ((2**22 - 13 * len(of_field) - len("table")) // 8)
    fields = {"u": tidepool.Field((2,), "int8", 2, attributes=of_field)}
    for rank, uplink in enumerate(["shared", "private"]):
        with tidepool.connect(shared_pool.file, uplink=uplink) as client:
            sim = client.open("long", "0", fields=fields, attributes={"table": table})
            sim.put(0, "u", rank, (rank,), np.int8([rank]))
    assert published(shared_pool, "long", 0)["u"].attributes == of_field
    assert tidepool.results(shared_pool.store)["long"].attributes == {"table": table}
    with tidepool.connect(shared_pool.file) as client, pytest.raises(tidepool.Conflict, match="attributes"):
        client.open("long", "0", fields=fields, attributes={"table": [*table[1:], 0.2]})
