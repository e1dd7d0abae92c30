"""The commands. README.md says in which order to give them."""

import argparse
import sys
from pathlib import Path

from . import figures, gather, plan, summary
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
    run.add_argument("--start", type=int, required=True, help="of the load, in Unix time")
    run.add_argument("--data", type=Path, required=True, help="a new folder for the peers")
    gathering = commands.add_parser("gather", help="send the records to the judge, or take them")
    gathering.add_argument("--judge", required=True, help="the address of a machine with no peers")
    gathering.add_argument("--patience", type=int, default=60, help="in seconds")
    summing = commands.add_parser("summary", help="show where the time went")
    summing.add_argument("--loss", type=float, help="the second in which a site lost power")
    run.add_argument("--index", type=int, required=True, help="this machine's line, from 0")
    gathering.add_argument("--take", action="store_true", help="this machine is the judge")
    figuring = commands.add_parser("figures", help="show how well the fabric recovered")
    figuring.add_argument("--report", type=Path, required=True, help="from `report --json`")
    for each in run, figuring:
        each.add_argument("scenario", type=Path)
        each.add_argument("--seed", type=int, default=1)
    for each in summing, figuring:
        each.add_argument("--clients", type=Path, required=True, help="from `report --clients`")
    for each in run, gathering, summing, figuring:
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
        case "gather" if args.take:
            args.records.mkdir(parents=True, exist_ok=True)
            senders = {host.address for host in plan.read(args.fabric)}
            gather.receive(args.records, args.judge, senders, args.patience)
        case "gather":
            gather.send(args.records, args.judge, args.patience)
        case "summary":
            summary.show(plan.read(args.fabric), args.records, args.clients, args.loss)
        case "figures":
            machines = summary.read(plan.read(args.fabric), args.records, args.clients)
            faults = plan.faults(args.selvedge, args.scenario, args.seed)
            figures.show(machines, faults, args.report)
        case "run":
            machine = Machine(**{name: vars(args)[name] for name in Machine.__dataclass_fields__})
            return machine.run(args.lead, args.founding, args.watch, args.load)
    return 0


sys.exit(main())
