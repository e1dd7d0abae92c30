"""The command line. It exits with 0 if every promise held, 1 if one broke, and 2 on bad usage."""

import argparse
import shutil
import signal
import sys
import tempfile
from collections import Counter
from pathlib import Path

from .combinations import EPISODES, EPISODES_WITH_CUTS
from .history import History
from .judge import CHECKS, judge
from .processes import SetupError
from .run import Plan, run

_SHOWN = 3


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="python3 -m checks.outside",
        description="Puts live peers through faults, and checks what their HTTP clients see.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--binary", type=Path, default=Path("target/release/selvedge"), help="the program")
    add("--peers", type=int, default=5, help="3 to 50")
    add("--seed", type=int, default=1, help="draws the faults and the load")
    add("--seconds", type=float, default=0, help="repeat the episodes until then")
    add("--rate", type=float, default=400, help="the most requests a second, before retries")
    add("--calm", type=float, default=35, help="seconds of load after the last fault")
    add("--faults", nargs="+", choices=EPISODES + EPISODES_WITH_CUTS, help="only these episodes")
    add("--no-namespaces", action="store_true", help="use loopback: needs no root, makes no cuts")
    add("--keep", action="store_true", help="keep the history, logs and disks of a good run too")
    add("--judge", type=Path, metavar="HISTORY", help="only check a kept history.json again")
    return parser


def _plan(args: argparse.Namespace) -> Plan:
    namespaces = not args.no_namespaces
    possible = EPISODES + (EPISODES_WITH_CUTS if namespaces else ())
    tools = ["setpriv", *(("unshare", "nsenter", "ip", "nft") if namespaces else ())]
    if not 3 <= args.peers <= 50:
        raise SetupError("--peers must be from 3 to 50")
    if not (args.rate > 0 and 0 <= args.seconds <= 86400 and 0 <= args.calm <= 86400):
        raise SetupError("--rate must be over 0, and --seconds and --calm from 0 to a day")
    if not set(args.faults or ()) <= set(possible):
        raise SetupError(f"{', '.join(EPISODES_WITH_CUTS)} need namespaces")
    if not args.binary.is_file():
        raise SetupError(f"{args.binary} does not exist; run `cargo build --release`")
    if missing := [tool for tool in tools if not shutil.which(tool)]:
        hint = "install util-linux, iproute2 and nftables, or try --no-namespaces"
        raise SetupError(f"can't find {', '.join(missing)}; {hint}")
    faults = list(args.faults or possible)
    binary = args.binary.resolve()
    return Plan(
        binary, args.peers, args.seed, args.seconds, args.rate, args.calm, faults, namespaces
    )


def _report(history: History) -> bool:
    episodes = Counter(line.split()[-1] for line in history.log if " episode " in line)
    print("episodes:", dict(episodes))
    for kind in ("put", "get", "append", "read"):
        statuses = Counter(request.status for request in history.of(kind))
        print(f"{kind} by status:", dict(statuses.most_common()))
    if stalls := [line for line in history.log if "machine stalled" in line]:
        print(f"The machine's CPU or disk stalled for over a second {len(stalls)} times.")
    violations = judge(history)
    for name, found in violations.items():
        print(f"BROKEN {name}, {len(found)} times:", *found[:_SHOWN], sep="\n  ")
    print(f"outside: {len(CHECKS) - len(violations)} passed, {len(violations)} failed")
    return not violations


def _run_and_report(plan: Plan, *, keep: bool) -> bool:
    folder, history = Path(tempfile.mkdtemp(prefix="selvedge-outside-")), History()
    try:
        run(plan, folder, history)
        # The evidence is also kept if a judge raises on a malformed answer.
        wanted, keep = keep, True
        held = _report(history)
        keep = wanted or not held
        return held
    finally:
        if keep:
            history.save(folder / "history.json")
            (folder / "faults.log").write_text("\n".join([*history.log, ""]))
            print(f"The history, the logs and the disks are in {folder}", file=sys.stderr)
        else:
            shutil.rmtree(folder)


def main() -> int:
    """Returns the exit code."""
    args = _parser().parse_args()
    for ending in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(ending, signal.default_int_handler)
    try:
        if args.judge:
            return 0 if _report(History.load(args.judge)) else 1
        return 0 if _run_and_report(_plan(args), keep=args.keep) else 1
    except (SetupError, OSError, ValueError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    except KeyboardInterrupt:
        return 130


if __name__ == "__main__":
    sys.exit(main())
