"""The page over a really full disk and a real cut.

The peers have network namespaces and file systems of their own. Only a process with one thread can
enter those, so the test runs this module as a program. `SCREENSHOTS` names a folder for pictures.
"""

import json
import os
import shutil
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

from playwright.sync_api import Page, expect, sync_playwright
from selvedge_client import Client

from checks.outside.disks import make_disks
from checks.outside.fabric import Fabric, Founding
from checks.outside.history import History
from checks.outside.network import Router

from .conftest import LIMIT_S, PROGRAM, ROOT, needs_root
from .test_page import sign_in

PEERS = 5


@needs_root
def test_it_tells_the_truth_about_a_full_disk_and_a_cut(tmp_path: Path) -> None:
    module = "checks.users.test_page_faults"
    subprocess.run([sys.executable, "-m", module, tmp_path], cwd=ROOT, check=True)


def photograph(page: Page, name: str) -> None:
    if folder := os.environ.get("SCREENSHOTS"):
        page.screenshot(path=f"{folder}/{name}.png", full_page=True)


def watch(fabric: Fabric, router: Router, inside: Page, outside: Page) -> None:
    """`inside` watches through peer 0, and `outside` through peer 4."""
    urls = [f"http://{host.front}:{host.http}" for host in fabric.hosts]
    client = Client(urls[:1], fabric.token)
    client.call("list/0", "append", {"value": 1})
    for page, url in [(inside, urls[0]), (outside, urls[4])]:
        page.goto(url)
        sign_in(page, fabric.token)
        expect(page.get_by_role("status")).to_contain_text("Healthy")
        # The page counts only what follows its first look at the metrics.
        expect(page.locator("#latency")).to_contain_text("File writes")

    headers = {"Authorization": f"Bearer {fabric.token}"}
    stored = inside.request.post(f"{urls[0]}/v1/files", headers=headers, data=os.urandom(8 << 20))
    for _ in range(2):
        assert inside.request.get(f"{urls[0]}/v1/files/{stored.json()['hash']}", headers=headers).ok
    for kind in ["File writes", "File reads"]:
        expect(inside.locator("#latency tr", has_text=kind)).to_contain_text(" ms")
    expect(inside.locator("#lines tr", has_text="site0")).to_contain_text("MiB")
    command = [PROGRAM, "status", "--json", f"--client={fabric.admin_file}"]
    command += [f"--seed={fabric.hosts[0].address}:{fabric.hosts[0].port}"]
    [build] = json.loads(subprocess.check_output(command))["by_site"]["site0"]["builds"]
    expect(inside.locator("#builds")).to_have_text(f"Builds: {build} on {PEERS}")

    with fabric.disk(1).full():
        expect(inside.locator("#troubles")).to_contain_text("p1-0 has a full disk")
        expect(inside.get_by_role("status")).to_contain_text("Degraded")
        expect(inside.locator("#copies")).to_contain_text("Least free, on p1-0")
        expect(inside.locator("#peers tr", has_text="p1-0").locator(".down")).to_contain_text("GiB")
        expect(inside.locator("#peers")).to_contain_text("its disk is full")
        expect(inside.locator("#changes")).to_contain_text("1 peer with a full disk")
        expect(inside.locator("#changes")).to_contain_text("(p1-0: its disk is full)")
        assert "stalled" not in inside.inner_text("main")
        photograph(inside, "full-disk")
    expect(inside.get_by_role("status")).to_contain_text("Healthy")

    router.cut(pair for a in (0, 1, 2) for b in (3, 4) for pair in [(a, b), (b, a)])
    expect(inside.get_by_role("status")).to_contain_text("Unavailable")
    expect(inside.locator("#troubles")).to_contain_text("p4-0 is down")
    expect(inside.locator("#lines tr", has_text="site4")).to_contain_text("none")
    expect(outside.get_by_role("status")).to_contain_text("No majority")
    expect(outside.get_by_role("status")).to_contain_text("Missing: p0-0, p1-0, p2-0")
    expect(outside.locator("#sites i.up")).to_have_count(0)
    expect(outside.locator("#lines tr", has_text="site0")).to_contain_text("none")
    photograph(inside, "majority")
    photograph(outside, "minority")
    inside.reload()
    expect(inside.locator("#changes")).to_contain_text("down at")

    router.cut([])
    for page in (inside, outside):
        expect(page.get_by_role("status")).to_contain_text("Healthy")


def main(folder: Path) -> None:
    with ExitStack() as cleanup:
        router = Router(PEERS + 1, cleanup)
        disks = make_disks(folder / "disks", PEERS + 1, cleanup)
        fabric = Fabric(
            Path(PROGRAM), folder, router.hosts, disks, History(), Founding(), couriers=False
        )
        cleanup.callback(fabric.close)
        fabric.start(*fabric.peers)
        playwright = cleanup.enter_context(sync_playwright())
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        expect.set_options(timeout=LIMIT_S * 1000)
        errors: list[object] = []
        pages = [browser.new_page(viewport={"width": 1440, "height": 900}) for _ in range(2)]
        for page in pages:
            page.on("pageerror", lambda error: errors.append(error))
        watch(fabric, router, *pages)
        assert not errors


if __name__ == "__main__":
    main(Path(sys.argv[1]))
