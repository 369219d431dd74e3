"""Times Tidepool beside tuned ADIOS2 and the machine's limits. Every run on a pool is verified."""

import argparse
import json
import sys
import tempfile
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / folder) for folder in ("tools", "tests")]
from harness.service import RunFailed  # noqa: E402
from suite.comparison import compare  # noqa: E402
from suite.scenarios import GROUPS, SCENARIOS  # noqa: E402
from suite.setting import BUILD, Figures, Setting, Unavailable  # noqa: E402


def parse_options() -> argparse.Namespace:
    listing = "\n".join(f"  {group}: {' '.join(scenarios)}" for group, scenarios in GROUPS.items())
    parser = argparse.ArgumentParser(prog="./run bench", description=__doc__, epilog="scenarios:\n" + listing,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", default=["main"], help="scenarios, groups or `all` [main]")
    parser.add_argument("--tidepool", type=Path, default=BUILD / "bin" / "tidepool", help="what to time")
    parser.add_argument("--scratch", type=Path, default=tempfile.gettempdir(),
                        help="a folder on the disk to time, with 8 GB free, or 20 for `steps` [%(default)s]")
    parser.add_argument("--fields", type=Path, help="raw fields and manifest.json, for `codec` and `links`")
    parser.add_argument("--json", type=Path, help="add the figures to this file, as one line")
    options = parser.parse_args()
    groups = {**GROUPS, "all": SCENARIOS}
    options.names = [name for word in options.names for name in groups.get(word, [word])]
    if unknown := [name for name in options.names if name not in SCENARIOS]:
        parser.error(f"no scenario is called {unknown[0]}; --help lists them")
    if not options.tidepool.is_file() or not options.scratch.is_dir():
        parser.error(f"{options.tidepool} must be a program, and {options.scratch} a folder")
    return options


def show(name: str, figures: Figures) -> None:
    print(f"{name:<14}", *(f"{key}={value:.3g}" for key, value in figures.items()), flush=True)


def main() -> int:
    options = parse_options()
    setting = Setting.for_this_machine(options.tidepool.resolve(), options.scratch, options.fields)
    print(f"{len(setting.rank_cores)} cores for ranks, {len(setting.service_cores)} for the service",
          file=sys.stderr)
    results = {}
    failed = False
    for name in options.names:
        try:
            results[name] = SCENARIOS[name](setting)
            show(name, results[name])
        except Unavailable as error:
            print(f"{name:<14} skipped: {error}", flush=True)
        except RunFailed as error:
            print(f"{name:<14} FAILED: {error}", flush=True)
            failed = True
    for ours in "peak", "helper", "helper-private":
        if multiples := compare(results, ours):
            show(f"{ours} over", multiples)
    if options.json:
        with options.json.open("a") as file:
            print(json.dumps(results), file=file)
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
