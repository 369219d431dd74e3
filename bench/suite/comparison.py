"""Puts Tidepool, its peers and the machine's limits on one scale."""

Results = dict[str, dict[str, float]]

WRITES_OF_EACH_BYTE = 3  # Two staged copies and the pack.
OTHERS = ("sst", "sst-ucx", "inline", "disk", "tcp")


def raw_gb_s(results: Results, name: str) -> float:
    if name == "disk":
        return results["disk"]["written_gb_s"] * results["peak"]["ratio"] / WRITES_OF_EACH_BYTE
    return results[name]["gb_s"]


def compare(results: Results, ours: str) -> dict[str, float]:
    """The throughput of one of Tidepool's scenarios over that of each peer and limit that ran."""
    if ours not in results or "peak" not in results:
        return {}
    return {name: raw_gb_s(results, ours) / raw_gb_s(results, name) for name in OTHERS if name in results}
