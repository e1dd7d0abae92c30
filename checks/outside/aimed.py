"""Runs the aimed episodes, each in a fabric of its own. It exits as the checker of one does."""

import argparse
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .episodes import AIMED
from .processes import TIED


def main() -> int:
    """Returns the exit code."""
    parser = argparse.ArgumentParser(prog="python3 -m checks.outside.aimed", description=__doc__)
    add = parser.add_argument
    add("program", type=Path)
    add("seed", type=int, help="draws the faults and the load")
    add("--only", nargs="+", choices=AIMED, metavar="NAME", help="%(choices)s")
    # Off. The same switch in __main__.py gives the gain, the reason and the journal entry.
    add("--couriers", action="store_true", help="the program is `couriers`")
    add("--previous", type=Path, help="the same program of the last release")
    add("--first-release", type=Path, help="the first release's `selvedge`")
    add("--jobs", type=int, default=4, help="fabrics at once; each takes up to a core")
    args = parser.parse_args()
    if args.jobs < 1:
        parser.error("--jobs must be at least 1")
    older = {"previous": args.previous, "first-release": args.first_release}
    given = {option: f"--{option}={path}" for option, path in older.items() if path}
    given |= {"couriers": "--couriers"} if args.couriers else {}
    names = args.only or [name for name, it in AIMED.items() if it.needs in ("", *given)]

    def run(name: str) -> int:
        words = ["-m", "checks.outside", f"--binary={args.program}", f"--seed={args.seed}"]
        words += ["--rate=60", "--calm=2", *given.values(), f"--aimed={name}"]
        done = subprocess.run(
            [*TIED, sys.executable, *words],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            check=False,
        )
        print(f"$ python3 {' '.join(words)}\n{done.stdout}", flush=True)
        return done.returncode

    with ThreadPoolExecutor(args.jobs) as pool:
        codes = list(pool.map(run, names))
    if not args.only and (left_out := [name for name in AIMED if name not in names]):
        print("Left out for want of an option:", *left_out)
    if failed := [name for name, code in zip(names, codes, strict=True) if code]:
        print("Failed:", *failed)
    print(f"aimed: {codes.count(0)} of {len(codes)} fabrics kept every promise")
    return 1 if 1 in codes else 2 if any(codes) else 0


if __name__ == "__main__":
    sys.exit(main())
