"""Runs every episode in fabrics side by side. It exits as the checker of one fabric does."""

import argparse
import random
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

from .episodes import EPISODES, WITH_COURIERS, overlap
from .processes import TIED

# These move hundreds of megabytes, which would take minutes through the relays.
_LOCAL = ["overload", "heavy", "hot-role", "small-size"]
# These need a fabric that holds little else.
_EMPTY = ["full-fabric", "memory", "stalled-readers"]
# About how long the long episodes take. This only evens the fabrics' shares out.
_SECONDS = dict.fromkeys(["unsettled", "rotation"], 130)
_SECONDS |= dict.fromkeys(["rot", "releases", "new-disks", "slow-body", "ghost"], 85)
_SECONDS |= dict.fromkeys(["moving-house", "false-start", "crumbling", "replace", "dither"], 60)
_SECONDS |= dict.fromkeys(["drain", "moved-rollback", "mid-move", "exile", "absence", "bury"], 50)
_SECONDS |= dict.fromkeys(["holes", "rejecting-holes", "outcast", "dead-machine", "cut-move"], 45)
_SECONDS |= dict.fromkeys(["nat", "moved-out"], 60)
_USUAL_S = 27
_PEERS = [3] * 2 + [5] * 10 + [7] * 3 + [10]
# With 25 peers, the sites are large enough for trunks.
_TURMOIL_PEERS = [5, 10, 25]


@dataclass
class _Share:
    """What one fabric goes through."""

    peers: int
    faults: list[str] = field(default_factory=list)
    wan: bool = True


def _shares(rng: random.Random, *, couriers: bool) -> list[_Share]:
    shares = [_Share(peers) for peers in rng.sample(_PEERS, len(_PEERS))]
    apart = [*_LOCAL, *_EMPTY, *overlap.EPISODES, *([] if couriers else WITH_COURIERS)]
    names = [name for name in EPISODES if name not in apart]
    rng.shuffle(names)
    for name in sorted(names, key=lambda name: -_SECONDS.get(name, _USUAL_S)):
        idlest = min(shares, key=lambda it: sum(_SECONDS.get(n, _USUAL_S) for n in it.faults))
        idlest.faults.append(name)
    shares += [_Share(peers, list(overlap.EPISODES)) for peers in _TURMOIL_PEERS]
    return [*shares, _Share(5, _LOCAL, wan=False), _Share(5, _EMPTY, wan=False)]


def main() -> int:
    """Returns the exit code."""
    parser = argparse.ArgumentParser(
        prog="python3 -m checks.outside.everything", description=__doc__
    )
    parser.add_argument("program", type=Path)
    parser.add_argument("seed", type=int, help="deals the episodes, and draws faults and load")
    # Off. The same switch in __main__.py gives the gain, the reason and the journal entry.
    parser.add_argument("--couriers", action="store_true", help="the program is `couriers`")
    parser.add_argument(
        "--part",
        type=int,
        nargs=2,
        default=[0, 1],
        metavar=("I", "N"),
        help="run only the share of machine I of N, counted from 0",
    )
    args = parser.parse_args()
    part, parts = args.part
    if not 0 <= part < parts <= len(_PEERS):
        parser.error(f"--part needs 0 <= I < N <= {len(_PEERS)}")
    with ExitStack() as cleanup:
        runs = []
        shares = _shares(random.Random(args.seed), couriers=args.couriers)
        for n, share in list(enumerate(shares))[part::parts]:
            words = ["-m", "checks.outside", f"--binary={args.program}", f"--peers={share.peers}"]
            words += [f"--seed={100 * args.seed + n}", "--rate=60", "--calm=5"]
            words += ["--wan"] * share.wan + ["--couriers"] * args.couriers
            words += ["--faults", *share.faults]
            report = cleanup.enter_context(tempfile.TemporaryFile("w+"))
            run = subprocess.Popen([*TIED, sys.executable, *words], stdout=report, stderr=report)
            runs.append((words, report, run))
        for words, report, run in runs:
            run.wait()
            report.seek(0)
            print("$ python3", *words)
            print(report.read(), flush=True)
    codes = [run.returncode for _, _, run in runs]
    print(f"everything: {codes.count(0)} of {len(codes)} fabrics kept every promise")
    return 1 if 1 in codes else 2 if any(codes) else 0


if __name__ == "__main__":
    sys.exit(main())
