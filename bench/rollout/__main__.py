"""Ships good and bad builds to live peers under the main job's load, and then a new release."""

import argparse
import http.client
import json
import os
import re
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any

from .fabric import PEERS_AT_A_SITE, REBOOTED, Fabric, wait_for

CANARY, ROLES, LEAD_S = "site-1", 400, 30
misses: list[str] = []


def say(step: str, is_met: bool, **figures: Any) -> None:
    print(json.dumps({"step": step, "ok": is_met, **figures}), flush=True)
    misses.extend([] if is_met else [step])


def done(fabric: Fabric) -> int:
    return sum(it["state"] == "done" for it in fabric.run("rollout", "status").get("hosts", []))


def await_health(fabric: Fabric) -> None:
    """The call that has panicked stays parked."""
    sound = "healthy", "blocked"
    wait_for(lambda: (fabric.run("status").get("health") or {}).get("condition") in sound)


def ship(fabric: Fabric, build: str, *options: str) -> None:
    program = str(fabric.builds / build)
    started = fabric.run("rollout", "start", program, f"--canary={CANARY}", *options)
    assert "error" not in started, started


def ship_a_good_build(fabric: Fabric) -> None:
    began, hosts = time.monotonic(), len(fabric.hosts)
    ship(fabric, "second")
    wait_for(lambda: done(fabric) >= hosts // 4)
    fabric.lose_power(0, 15)
    wait_for(lambda: done(fabric) >= hosts // 2)
    fabric.start(fabric.kill_owner("program-rollout/fabric"))
    status = fabric.run("rollout", "status", "--wait")
    took, count = round(time.monotonic() - began), done(fabric)
    is_met = fabric.run("rollout", "finish").get("state") == "finished" and count == hosts
    say("good", is_met and took <= 300, seconds=took, text=status["text"], cause=status["cause"])


def ship_a_bad_build(fabric: Fabric, build: str) -> None:
    began, good = time.monotonic(), fabric.run("rollout", "status")["hosts"][0]["build"]
    with fabric.calling(lambda turn: f"index/{turn % ROLES}", 4, 0.05):
        ship(fabric, build)
        halted = fabric.run("rollout", "status", "--wait")
        took = round(time.monotonic() - began)
        undone = fabric.run("rollout", "undo")
    reached = {it["site"] for it in halted["hosts"] if it["build"] != good}
    on, answers = http.client.HTTPConnection(fabric.gateways()[0]), Counter[str]()
    for role in range(ROLES):
        try:
            answers[fabric.ask(on, f"/v1/roles/index/{role}/record", {"file": 0})[1]] += 1
        except OSError as error:
            answers[str(error)] += 1
    is_met = [halted["state"], undone.get("state")] == ["halted", "undone"] and reached <= {CANARY}
    is_met = is_met and answers == {"second": ROLES}
    say(build, is_met, halted_after_s=took, cause=halted["cause"], answers_after_undo=answers)


def replay_a_live_bug(fabric: Fabric) -> None:
    role = "index/harbour"
    (fabric.home / "origin").write_text("0")
    fabric.run("call", role, "record", '{"file": 7}')
    fabric.run("call", role, "fetch", '{"file": 7}')
    (fabric.home / "origin").unlink()
    with fabric.calling(lambda _: role, 64, 0) as calls:
        wait_for(lambda: calls.count >= 100_000)
    owner = fabric.kill_owner(role)
    wait_for(lambda: "result" in fabric.run("call", role, "record", '{"file": 7}'))
    fabric.run("role", "capture", role, "-o", "incident", "--failures-only")
    fabric.start(owner)
    command = ["unshare", "--net", f"{fabric.builds}/second", "replay", "--json", "incident"]
    output = subprocess.check_output(command, cwd=fabric.home, stderr=subprocess.DEVNULL)
    replayed = json.loads(output)["failures"][0]
    is_met = replayed["rerun"]["is_same"] and "divide by zero" in replayed["error"]
    say("replay", is_met, later_calls=calls.count, error=replayed["error"])


def switch(fabric: Fabric) -> None:
    def has_switched() -> bool:
        with suppress(OSError, http.client.HTTPException):
            status = fabric.ask(http.client.HTTPConnection(fabric.gateways()[0]), "/v1/rollout")
            states = {it["state"] for it in status["hosts"]}
            return status["state"] == "finished" and states == {"done"}
        return False

    await_health(fabric)
    with fabric.calling(lambda turn: f"index/{turn % ROLES}", len(fabric.hosts), 0.05) as calls:
        ship(fabric, "next", "--allow-migration")
        wait_for(has_switched)
        time.sleep(10)
    refusal = fabric.run("rollout", "status").get("error")
    fabric.program = fabric.builds / "next"
    await_health(fabric)
    is_met = not calls.failures and calls.slowest_s < 5 and refusal is not None
    figures = {"calls": calls.count, "slowest_s": round(calls.slowest_s, 2), "old_client": refusal}
    say("switch", is_met, failures=Counter(calls.failures).most_common(5), **figures)


def start_load(fabric: Fabric, scenario: Path) -> subprocess.Popen[bytes]:
    start = int(time.time()) + LEAD_S
    command = [str(fabric.program), "load", str(scenario), "--credentials=fabric/write.toml"]
    command += [f"--peer={fabric.seeds}", f"--gateway={','.join(fabric.gateways())}"]
    load = subprocess.Popen([*command, f"--start={start}", "--out=load"], cwd=fabric.home)
    time.sleep(LEAD_S + 2)
    return load


def judge_load(fabric: Fabric, scenario: Path) -> None:
    events = map(str, (fabric.home / "records").glob("peer-*.jsonl"))
    report = fabric.run("report", str(scenario), "--records=load", "--events", *events)
    (fabric.home / "report.json").write_text(json.dumps(report))
    # It takes each restart that the scenario lacks for a crash.
    broken = [it for it in report["violations"] if it["promise"] != "no_crash"]
    causes, requests = report["failure_causes"], report["requests"]
    say("load", not broken and not causes, violations=broken, causes=causes, requests=requests)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", type=Path, help="the folder that bench/rollout/build has filled")
    parser.add_argument("home", type=Path, help="a new folder for the fabric")
    parser.add_argument("--peers", type=int, default=200, help="a multiple of 10")
    parser.add_argument("--rate", type=int, default=7500, help="the main job's, for 200 peers")
    parser.add_argument("--seconds", type=int, default=540, help="of the load")
    parser.add_argument("--only-switch", action="store_true", help="with no load but its own")
    args = parser.parse_args()
    if not os.environ.get("ROLLOUT_IS_ALONE"):
        alone = [
            *REBOOTED,
            "unshare",
            "--net",
            sys.executable,
            "-m",
            "bench.rollout",
            *sys.argv[1:],
        ]
        os.execvpe(alone[0], alone, os.environ | {"ROLLOUT_IS_ALONE": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    args.home.mkdir(parents=True)
    scenario = args.home.resolve() / "scenario.toml"
    text = Path("scenarios/lanternway-small.toml").read_text().split("[[fault]]")[0]
    text = re.sub("largest_site.*", "", text)
    sizes = {"peers": args.peers, "sites": args.peers // PEERS_AT_A_SITE}
    for key, value in (sizes | {"rate": args.rate, "duration": f'"{args.seconds}s"'}).items():
        text = re.sub(f"(?m)^{key} = .*", f"{key} = {value}", text)
    scenario.write_text(text)
    fabric, load = Fabric(args.builds.resolve(), scenario, args.peers, args.home.resolve()), None
    try:
        for index in range(len(fabric.hosts)):
            fabric.start(index)
        subprocess.run([fabric.program, "found", f"--dir={args.home}/fabric"], check=True)
        wait_for(lambda: done(fabric) == len(fabric.hosts))
        if not args.only_switch:
            load = start_load(fabric, scenario)
            ends = time.monotonic() + args.seconds
            ship_a_good_build(fabric)
            for build in "spins", "migrates", "dies":
                ship_a_bad_build(fabric, build)
            replay_a_live_bug(fabric)
            say("under load", time.monotonic() < ends, seconds_left=round(ends - time.monotonic()))
            load.wait()
            judge_load(fabric, scenario)
        switch(fabric)
    finally:
        if load:
            load.kill()
        fabric.end()
    return bool(misses)


sys.exit(main())
