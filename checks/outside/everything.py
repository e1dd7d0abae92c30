"""Runs every episode in fabrics side by side. It exits as the checker of one fabric does."""

import argparse
import random
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

from .episodes import EPISODES, overlap
from .processes import TIED

# These move hundreds of megabytes, which would take minutes through the relays.
_LOCAL = ["overload", "heavy", "hot-role"]
# About how long the long episodes take. This only evens the fabrics' shares out.
_SECONDS = {"unsettled": 80, "releases": 60, "moving-house": 50, "slow-body": 80}
_SECONDS |= dict.fromkeys(["absence", "exile", "holes", "rejecting-holes", "false-start"], 40)
_SECONDS |= dict.fromkeys(["rotation", "site-loss", "bridge", "crumbling", "dither"], 35)
_USUAL_S = 20
_PEERS = [3, 5, 5, 5, 5, 5, 5, 7, 7, 7, 10]
# With 25 peers, the sites are large enough for trunks.
_TURMOIL_PEERS = [5, 10, 25]


@dataclass
class _Share:
    """What one fabric goes through."""

    peers: int
    faults: list[str] = field(default_factory=list)
    wan: bool = True


def _shares(rng: random.Random) -> list[_Share]:
    shares = [_Share(peers) for peers in rng.sample(_PEERS, len(_PEERS))]
    names = [name for name in EPISODES if name not in [*_LOCAL, *overlap.EPISODES]]
    rng.shuffle(names)
    for name in sorted(names, key=lambda name: -_SECONDS.get(name, _USUAL_S)):
        idlest = min(shares, key=lambda it: sum(_SECONDS.get(n, _USUAL_S) for n in it.faults))
        idlest.faults.append(name)
    shares += [_Share(peers, list(overlap.EPISODES)) for peers in _TURMOIL_PEERS]
    return [*shares, _Share(5, _LOCAL, wan=False)]


def main() -> int:
    """Returns the exit code."""
    parser = argparse.ArgumentParser(
        prog="python3 -m checks.outside.everything", description=__doc__
    )
    parser.add_argument("program", type=Path)
    parser.add_argument("seed", type=int, help="deals the episodes, and draws faults and load")
    parser.add_argument("--couriers", action="store_true", help="the program is `couriers`")
    args = parser.parse_args()
    with ExitStack() as cleanup:
        runs = []
        for n, share in enumerate(_shares(random.Random(args.seed))):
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
