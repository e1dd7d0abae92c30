#!/usr/bin/env python3
"""Times a wiped peer's copy of many small roles, and the first call to an idle one.

    python3 bench/many_roles.py target/release/selvedge --roles 700000
    python3 bench/many_roles.py target/release/selvedge --roles 100000 --peers 16 --wipes 0

With several programs, they take turns on the same data. A turn of an event loop is timed by
`/healthz`, so on a busy machine it includes the wait for a core.
"""

import argparse
import json
import random
import resource
import shutil
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

from bystanders import Fabric, Gateway, create_roles

WIPED = 2


def longest_turn_ms(gateway: Gateway, stop: Event) -> int:
    gateway.ask("GET", "/healthz")
    longest = 0.0
    while not stop.wait(0.005):
        began = time.monotonic()
        gateway.ask("GET", "/healthz")
        longest = max(longest, time.monotonic() - began)
    return round(1000 * longest)


def settle(fabric: Fabric) -> None:
    for peer in range(len(fabric.processes)):
        fabric.gateway(peer).ask("GET", "/readyz", pause=0.25)


def restart_all(fabric: Fabric, program: str) -> None:
    """No role is active afterwards."""
    fabric.close()
    fabric.program = program
    fabric.processes = [fabric.start(peer) for peer in range(len(fabric.processes))]
    settle(fabric)
    time.sleep(20)


def first_calls(fabric: Fabric, numbers: list[int]) -> dict[str, float]:
    gateway, waits = fabric.gateway(0), []
    for number in numbers:
        began = time.monotonic()
        reply = gateway.ask("POST", f"/v1/roles/list/idle-{number}/append", b'{"value":2}')
        waits.append(round(1000 * (time.monotonic() - began), 1))
        if reply["index"] == 0:
            raise SystemExit(f"list/idle-{number} has lost its entry")
    return {"first_call_median_ms": statistics.median(waits), "first_call_longest_ms": max(waits)}


def wipe(fabric: Fabric) -> dict[str, object]:
    def count() -> int:
        return int(fabric.gateway(WIPED).ask("GET", "/v1/status")["role_replicas"])

    before, stop, peers = count(), Event(), range(len(fabric.processes))
    fabric.processes[WIPED].kill()
    fabric.processes[WIPED].wait()
    shutil.rmtree(fabric.folder / f"hosts/h{WIPED}/data/h{WIPED}-0")
    began = time.monotonic()
    fabric.processes[WIPED] = fabric.start(WIPED)
    with ThreadPoolExecutor(len(peers)) as pool:
        turns = [pool.submit(longest_turn_ms, fabric.gateway(peer), stop) for peer in peers]
        try:
            settle(fabric)
        finally:
            stop.set()
    seconds = round(time.monotonic() - began, 1)
    if count() < before:
        raise SystemExit(f"only {count()} of {before} roles came back")
    return {"copied": before, "copy_s": seconds, "longest_turns_ms": [it.result() for it in turns]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+")
    parser.add_argument("--roles", type=int, default=700_000, help="a multiple of 1,000")
    parser.add_argument("--slots", type=int, default=65_536)
    parser.add_argument("--peers", type=int, default=3)
    parser.add_argument("--wipes", type=int, default=1, help="for each program")
    args = parser.parse_args()
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with tempfile.TemporaryDirectory() as folder:
        slots = f"--slots={args.slots}"
        fabric = Fabric(args.programs[0], Path(folder, "fabric"), args.peers, slots)
        try:
            settle(fabric)
            made = create_roles(fabric, args.roles)
            time.sleep(10)
            # A peer with thousands of active roles unloads them within seconds.
            unloaded = first_calls(fabric, made[-60:])
            print(args.programs[0], "unloaded", json.dumps(unloaded), flush=True)
            for program in args.programs:
                restart_all(fabric, program)
                restarted = first_calls(fabric, random.sample(made, 60))
                print(program, "restarted", json.dumps(restarted), flush=True)
                for _ in range(args.wipes):
                    print(program, "wiped", json.dumps(wipe(fabric)), flush=True)
        finally:
            fabric.close()


if __name__ == "__main__":
    main()
