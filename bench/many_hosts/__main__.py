"""The commands. README.md says in which order to give them."""

import argparse
import sys
from pathlib import Path

from . import gather, plan, summary
from .machine import Machine


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(prog="python3 -m bench.many_hosts")
    top.add_argument("--selvedge", default="selvedge", help="the program")
    top.add_argument("--fabric", type=Path, required=True, help="the folder that `found` writes")
    commands = top.add_subparsers(dest="command", required=True)
    found = commands.add_parser("found", help="spread a scenario's fabric over machines")
    found.add_argument("scenario", type=Path)
    found.add_argument("addresses", type=Path, help="a file with each machine's IP address")
    run = commands.add_parser("run", help="run this machine's peers, load and faults")
    run.add_argument(
        "--lead", type=int, default=60, help="seconds from the peers' start to the load"
    )
    run.add_argument("--founding", type=int, default=20, help="seconds from then to the preload")
    run.add_argument("--watch", type=int, default=60, help="seconds of the load to count usage in")
    run.add_argument("--load", action="append", default=[], help="an option for `selvedge load`")
    run.add_argument("scenario", type=Path)
    run.add_argument("--seed", type=int, default=1)
    run.add_argument("--start", type=int, required=True, help="of the load, in Unix time")
    run.add_argument("--data", type=Path, required=True, help="a new folder for the peers")
    gathering = commands.add_parser(
        "gather", help="send the records to machine 0, which goes first"
    )
    gathering.add_argument("--patience", type=int, default=60, help="in seconds")
    summing = commands.add_parser("summary", help="show where the time went")
    summing.add_argument("--clients", type=Path, required=True, help="from `report --clients`")
    summing.add_argument("--loss", type=float, help="the second in which a site lost power")
    for each in run, gathering:
        each.add_argument("--index", type=int, required=True, help="this machine's line, from 0")
    for each in run, gathering, summing:
        each.add_argument("--records", type=Path, required=True, help="a folder")
    return top


def main() -> int:
    args = parser().parse_args()
    match args.command:
        case "found":
            addresses = args.addresses.read_text().split()
            hosts = plan.lay_out(plan.site_sizes(args.scenario), len(addresses))
            for host, address in zip(hosts, addresses, strict=True):
                host.address = address
            plan.found(args.selvedge, args.scenario, hosts, args.fabric)
        case "gather":
            first, *others = plan.read(args.fabric)
            if args.index:
                gather.send(args.records, first.address, args.patience)
            else:
                senders = {host.address for host in others}
                gather.receive(args.records, first.address, senders, args.patience)
        case "summary":
            summary.show(plan.read(args.fabric), args.records, args.clients, args.loss)
        case "run":
            machine = Machine(**{name: vars(args)[name] for name in Machine.__dataclass_fields__})
            return machine.run(args.lead, args.founding, args.watch, args.load)
    return 0


sys.exit(main())
