"""The command line. It exits with 0 if every promise held, 1 if one broke, and 2 on bad usage."""

import argparse
import shutil
import signal
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from .episodes import AIMED, ANYWHERE, EPISODES, WITH_COURIERS, WITH_DISKS
from .fabric import Founding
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
    # Also checks messages, timers and effects. Off, since the stock program lacks those roles. Turn
    # it on whenever the program is `couriers`. The gain is not measured. See
    # journal/decisions/tools/checking-from-outside.md.
    add("--couriers", action="store_true", help="the program is `couriers`: check its role too")
    add("--peers", type=int, default=5, help="3 to 64")
    add("--seed", type=int, default=1, help="draws the faults and the load")
    add("--seconds", type=float, default=0, help="repeat the episodes until then")
    add("--rate", type=float, default=400, help="the most requests a second, before retries")
    add("--calm", type=float, default=35, help="seconds of load after the last fault")
    add("--faults", nargs="+", choices=EPISODES, metavar="NAME", help="only these: %(choices)s")
    add("--aimed", choices=AIMED, metavar="NAME", help="only this, in its own fabric: %(choices)s")
    add("--previous", type=Path, help="the same program of the last release, for the upgrades")
    add("--first-release", type=Path, help="the first release's `selvedge`, for `first-release`")
    # Runs without root. Off, since it leaves out cuts and disk faults. Turn it on if you have no
    # root. The gain is not measured, and has no journal entry.
    add("--no-namespaces", action="store_true", help="use loopback: no root, cuts or disk faults")
    # Brings QUIC and resends into the check. Off, since large transfers then take long. Turn it on
    # after a change to links. The gain is not measured. See
    # journal/reviews/promises-checked-from-outside.md.
    add("--wan", action="store_true", help="delay packets between sites, and lose 1 in 200")
    # Lets you judge a run again. Off, since the disks are large. Turn it on to work on the checker.
    # The gain is not measured, and has no journal entry.
    add("--keep", action="store_true", help="keep the history, logs and disks of a good run too")
    add("--judge", type=Path, metavar="HISTORY", help="only check a kept history.json again")
    return parser


def _aim(args: argparse.Namespace) -> Founding:
    """Gives the run the shape that its aimed episode needs."""
    aimed = AIMED[args.aimed]
    if args.faults or args.no_namespaces or args.seconds:
        raise SetupError("--aimed goes with none of --faults, --no-namespaces and --seconds")
    given = vars(args).get(aimed.needs.replace("-", "_"))
    if aimed.needs and not given:
        raise SetupError(f"{args.aimed} needs --{aimed.needs}")
    args.faults, args.peers, args.wan = [args.aimed], aimed.peers, aimed.wan or args.wan
    # The first release has no couriers.
    args.couriers &= aimed.needs != "first-release"
    older = given.resolve(strict=True) if isinstance(given, Path) else None
    return Founding(aimed.slots, aimed.grace_s, older, aimed.joiners)


def _plan(args: argparse.Namespace) -> Plan:
    founding = _aim(args) if args.aimed else Founding()
    namespaces = not args.no_namespaces
    possible = EPISODES if namespaces else ANYWHERE | WITH_COURIERS
    faults = args.faults or [it for it in possible if args.couriers or it not in WITH_COURIERS]
    tools = ["setpriv", *(("unshare", "nsenter", "ip", "tc", "nft") if namespaces else ())]
    if args.aimed or WITH_DISKS.keys() & faults:
        tools += ["mkfs.ext4", "mount", "umount", "strace"]
    if not 3 <= args.peers <= 64:
        raise SetupError("--peers must be from 3 to 64")
    if not (args.rate > 0 and 0 <= args.seconds <= 86400 and 0 <= args.calm <= 86400):
        raise SetupError("--rate must be over 0, and --seconds and --calm from 0 to a day")
    if not args.couriers and (unfit := WITH_COURIERS.keys() & faults):
        raise SetupError(f"these episodes need --couriers: {', '.join(unfit)}")
    if impossible := [name for name in faults if name not in (*possible, args.aimed)]:
        raise SetupError(f"these episodes need namespaces: {', '.join(impossible)}")
    if args.wan and not namespaces:
        raise SetupError("--wan needs namespaces")
    if not args.binary.is_file():
        raise SetupError(f"{args.binary} does not exist; run `cargo build --release`")
    if missing := [tool for tool in tools if not shutil.which(tool)]:
        hint = (
            "install util-linux, iproute2, nftables, e2fsprogs and strace, or try --no-namespaces"
        )
        raise SetupError(f"can't find {', '.join(missing)}; {hint}")
    binary = args.binary.resolve()
    pace = args.seconds, args.rate, args.calm
    return Plan(
        binary, args.peers, args.seed, *pace, faults, namespaces, args.couriers, args.wan, founding
    )


def _episodes(history: History) -> Iterator[str]:
    """Says what each episode cost, up to the next one. No check depends on these figures."""
    notes = [line.split(" ", 2) for line in history.log]
    starts = [
        (float(at), text) for at, _, text in notes if text.startswith(("episode", "the calm"))
    ]
    ends = [at for at, _ in starts[1:]] + [float(at) for at, _, _ in notes[-1:]]
    for (start, name), end in zip(starts, ends, strict=False):
        statuses = [r.status for r in history.requests if start < r.start < end]
        views = [s.answer["view"] for s in history.sightings if s.end < end]
        before = [s.answer["view"] for s in history.sightings if s.end < start]
        yield (
            f"{name:24} {end - start:4.0f} s {max(views) - max(before):4} views "
            f"{len(statuses):6} requests {statuses.count(503) + statuses.count(504):5} failed"
        )


def _report(history: History) -> bool:
    print(*_episodes(history), sep="\n")
    for kind in ("put", "get", "append", "read"):
        statuses = Counter(request.status for request in history.of(kind))
        print(f"{kind} by status:", dict(statuses.most_common()))
    print("deletions and their reads by status:", dict(Counter(act.status for act in history.acts)))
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
