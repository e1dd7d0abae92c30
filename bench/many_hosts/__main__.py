"""The commands. README.md says in which order to give them."""

import argparse
import sys
from pathlib import Path

from . import gather, plan, usage
from .machine import Machine


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(prog="python3 -m bench.many_hosts")
    top.add_argument("--selvedge", default="selvedge", help="the program")
    top.add_argument("--fabric", type=Path, required=True, help="the folder that `found` writes")
    commands = top.add_subparsers(dest="command", required=True)
    found = commands.add_parser("found", help="spread a scenario's fabric over machines")
    found.add_argument("scenario", type=Path)
    found.add_argument("addresses", type=Path, help="a file with each machine's IP address")
    found.add_argument("--apart", type=float, default=0.25, help="site 0's share for its clients")
    run = commands.add_parser("run", help="run this machine's peers, load and faults")
    run.add_argument(
        "--lead", type=int, default=60, help="seconds from the peers' start to the load"
    )
    run.add_argument("--founding", type=int, default=20, help="seconds from then to the preload")
    run.add_argument("--watch", type=int, default=60, help="seconds of the load to count usage in")
    run.add_argument("--load", action="append", default=[], help="an option for `selvedge load`")
    back = commands.add_parser("return", help="start this machine's peers after its loss of power")
    for each in run, back:
        each.add_argument("scenario", type=Path)
        each.add_argument("--seed", type=int, default=1)
        each.add_argument("--start", type=int, required=True, help="of the load, in Unix time")
        each.add_argument("--data", type=Path, required=True, help="a new folder for the peers")
    gathering = commands.add_parser(
        "gather", help="send the records to machine 0, which goes first"
    )
    gathering.add_argument("--patience", type=int, default=60, help="in seconds")
    for each in run, back, gathering:
        each.add_argument("--index", type=int, required=True, help="this machine's line, from 0")
    for each in (
        run,
        back,
        gathering,
        commands.add_parser("usage", help="sum up the machines' load"),
    ):
        each.add_argument(
            "--records", type=Path, required=True, help="must outlast a loss of power"
        )
    return top


def main() -> int:
    args = parser().parse_args()
    match args.command:
        case "found":
            addresses = args.addresses.read_text().split()
            hosts = plan.lay_out(plan.site_sizes(args.scenario), len(addresses), args.apart)
            for host, address in zip(hosts, addresses, strict=True):
                host.address = address
            plan.found(args.selvedge, args.scenario, hosts, args.fabric)
        case "gather":
            first, *others = plan.read(args.fabric)
            if args.index:
                gather.send(args.records, first.address, args.patience)
            else:
                gather.receive(args.records, first.address, len(others), args.patience)
        case "usage":
            usage.summarise(sorted(args.records.glob("*.usage")))
        case command:
            machine = Machine(**{name: vars(args)[name] for name in Machine.__dataclass_fields__})
            if command == "run":
                return machine.run(args.lead, args.founding, args.watch, args.load)
            machine.restore_power()
    return 0


sys.exit(main())
