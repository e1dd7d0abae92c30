"""The alert rules that ship, in Prometheus's own tool, and where slow requests say they waited."""

import json
import re
import signal
import socket
import subprocess
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any

import pytest

from .conftest import PROGRAM, ROOT, Fabric
from .test_host import eventually

RULES = ROOT / "deploy/alerts.yml"
PROMTOOL = ROOT / ".venv/prometheus/usr/bin/promtool"

needs_promtool = pytest.mark.skipif(not PROMTOOL.exists(), reason=".ci/install fetches promtool")


def ask(fabric: Fabric, peer: int, path: str, body: bytes | None = None) -> Any:
    headers = {"Authorization": f"Bearer {fabric.token}"}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return opener.open(urllib.request.Request(fabric.url(peer) + path, body, headers))


def scrape(fabric: Fabric) -> dict[str, str]:
    lines = ask(fabric, 0, "/metrics").read().decode().splitlines()
    return dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))


def assert_firing(folder: Path, series: dict[str, str], alerts: list[str]) -> None:
    """The series have a value for each minute, and the alerts are those of the 70th."""
    fired = [{"labels": f'{{alertname="{it}"}}', "value": 1} for it in alerts]
    query = 'group by (alertname) (ALERTS{alertstate="firing"})'
    test = {
        "interval": "1m",
        "input_series": [{"series": name, "values": it} for name, it in series.items()],
        "promql_expr_test": [{"expr": query, "eval_time": "70m", "exp_samples": fired}],
    }
    (folder / "test.yml").write_text(json.dumps({"rule_files": [str(RULES)], "tests": [test]}))
    subprocess.run([PROMTOOL, "test", "rules", folder / "test.yml"], check=True)


@needs_promtool
def test_real_scrapes_raise_the_right_alerts(fabric: Fabric, tmp_path: Path) -> None:
    subprocess.run([PROMTOOL, "check", "rules", "--lint-fatal", RULES], check=True)
    for role in range(40):
        ask(fabric, 0, f"/v1/roles/list/{role}/append", b'{"value": 1}')
    eventually(lambda: float(scrape(fabric)["selvedge_fabric_healthy"]) == 1)
    # The disk that the test runs on may really be filling.
    calm = scrape(fabric) | {"selvedge_disk_room_bytes": "9", "selvedge_disk_total_bytes": "10"}
    assert_firing(tmp_path, {name: f"{it}x70" for name, it in calm.items()}, [])
    fabric.kill(4)
    eventually(lambda: any('cause="down"' in name for name in scrape(fabric)))
    troubled = scrape(fabric)
    down = calm | {name: it for name, it in troubled.items() if "_fabric_" in name}
    alerts = ["SelvedgeUnhealthy", "SelvedgePeerInTrouble"]
    assert_firing(tmp_path, {name: f"{it}x70" for name, it in down.items()}, alerts)
    exported = {name.split("{")[0] for name in calm | troubled}
    assert set(re.findall(r"selvedge_\w+", RULES.read_text())) <= exported


@needs_promtool
@pytest.mark.parametrize(
    ("alert", "series", "values"),
    [
        ("DataUnavailable", "fabric_slots_unavailable", "1x70"),
        ("NoMajority", "majority", "1x67 0 0 0"),
        ("MirrorStale", "fabric_stale_mirrors", "1x70"),
        ("RolloutHalted", "fabric_halted_rollouts", "1x70"),
        ("ChunksLost", "fabric_lost_chunks", "0x69 1"),
        ("RolesBlocked", "fabric_blocked_roles", "1x70"),
        ("EffectsRefused", "fabric_refused_effects", "1x70"),
        ("CopiesTogether", "fabric_slots_at_risk", "1x70"),
        ("MethodFailing", 'method_runs_total{outcome="crashed"}', "0x68 1 1"),
        ("MethodFailing", 'method_runs_total{outcome="set_aside"}', "_x68 1 1 1"),
        ("PeerNotReady", "ready", "0x70"),
        ("DiskFilling", "disk_room_bytes", "9x70"),
        ("LinksOverflowing", "dropped_frames_total", "0+1x70"),
        ("RequestsFailing", 'http_exchange_seconds_count{outcome="failed"}', "0+1x70"),
    ],
)
def test_each_rule_can_fire(tmp_path: Path, alert: str, series: str, values: str) -> None:
    given = {f"selvedge_{series}": values, "selvedge_disk_total_bytes": "100x70"}
    assert_firing(tmp_path, given, [f"Selvedge{alert}"])


@needs_promtool
def test_a_lost_majority_is_critical_and_claims_no_zero(fabric: Fabric, tmp_path: Path) -> None:
    for peer in (2, 3, 4):
        fabric.kill(peer)
    eventually(lambda: float(scrape(fabric)["selvedge_majority"]) == 0)
    lost = scrape(fabric)
    assert float(lost.get("selvedge_fabric_slots_unavailable", "nan")) != 0
    series = {"selvedge_majority": f"{lost['selvedge_majority']}x70"}
    assert_firing(tmp_path, series, ["SelvedgeNoMajority"])


@needs_promtool
def test_one_missed_scrape_raises_nothing(tmp_path: Path) -> None:
    series = {
        'selvedge_method_runs_total{outcome="crashed"}': "3x64 stale 3x4",
        'selvedge_majority{instance="cut-off"}': "0x70",
        'selvedge_majority{instance="other"}': "1x69 stale",
    }
    assert_firing(tmp_path, series, [])


def test_a_slow_request_says_whom_it_waited_for_and_is_listed(fabric: Fabric) -> None:
    owners = {n: json.load(ask(fabric, 0, f"/v1/placement/roles/list/{n}")) for n in range(40)}
    role = next(f"list/{n}" for n, it in owners.items() if it["owner"] == "peer-3")
    fabric.send_signal(3, signal.SIGSTOP)
    waking = threading.Timer(1.5, fabric.send_signal, [3, signal.SIGCONT])
    waking.start()
    timing = ask(fabric, 0, f"/v1/roles/{role}/append", b'{"value": 1}').headers["Server-Timing"]
    waking.join()
    parts = rf'queue;dur=\d+, upload;dur=\d+, fabric;dur=\d{{3,}};desc="{role} waited .*"'
    assert re.fullmatch(parts, timing)
    assert "peer-3" in timing

    command = [PROGRAM, "slow", f"--dir={fabric.folder}"]
    listed = json.loads(subprocess.check_output([*command, "--json"]))["requests"]
    [own] = [it for it in listed if it["request"] == f"POST /v1/roles/{role}/append"]
    assert (own["peer"], own["status"]) == ("peer-0", 200)
    assert own["cause"] in timing
    assert own["cause"] in subprocess.check_output([*command, "peer-0"], text=True)


def test_a_slow_client_is_told_that_it_was_the_upload(fabric: Fabric) -> None:
    address, port = fabric.peers[0]["http"].rsplit(":", 1)
    head = f"POST /v1/chunks HTTP/1.0\r\nAuthorization: Bearer {fabric.token}\r\n"
    with socket.create_connection((address, int(port))) as connection:
        connection.sendall(f"{head}Content-Length: 2\r\n\r\na".encode())
        time.sleep(2)
        connection.sendall(b"b")
        assert re.search(r"upload;dur=\d{3,},", connection.makefile().read())
