"""A fabric and a browser for the tests. `SELVEDGE` names the program, if not the debug build."""

import json
import os
import shutil
import subprocess
import time
from collections.abc import Generator, Iterator
from dataclasses import dataclass
from pathlib import Path
from signal import SIGKILL
from typing import Any

import pytest
from playwright.sync_api import Browser, Page, expect, sync_playwright

ROOT = Path(__file__).parents[2]
PROGRAM = str(Path(os.environ.get("SELVEDGE", ROOT / "target/debug/selvedge")).resolve())
# The outside checker's program, which has more roles.
COURIERS = str(Path(PROGRAM).with_name("couriers"))

# This only keeps a broken test from hanging.
LIMIT_S = 60

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it mounts, cuts or changes user")


@dataclass
class Fabric:
    """What `selvedge up` has started."""

    folder: Path
    token: str
    peers: list[dict[str, Any]]

    def url(self, peer: int) -> str:
        """A peer's gateway."""
        return f"http://{self.peers[peer]['http']}"

    def send_signal(self, peer: int, signal: int) -> None:
        """Signals a peer's process."""
        os.kill(self.peers[peer]["pid"], signal)

    def kill(self, peer: int) -> None:
        """Kills a peer, and waits for its process to go. Its folder is locked until then."""
        self.send_signal(peer, SIGKILL)
        deadline = time.monotonic() + LIMIT_S
        while Path(f"/proc/{self.peers[peer]['pid']}").exists():
            assert time.monotonic() < deadline
            time.sleep(0.01)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(
    item: pytest.Item,
) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    """Shows a failed test's `status` and the ends of its logs, while its fabric still runs."""
    report = yield
    fabric = getattr(item, "funcargs", {}).get("fabric")
    if report.failed and isinstance(fabric, Fabric):
        command = [PROGRAM, "status", f"--dir={fabric.folder}"]
        status = subprocess.run(command, capture_output=True, text=True, check=False)
        report.sections.append(("status", status.stdout + status.stderr))
        for log in sorted(fabric.folder.glob("fabric/peer-*/log")):
            lines = log.read_text(errors="replace").splitlines()
            report.sections.append((str(log), "\n".join(lines[-15:])))
    return report


@pytest.fixture
def program() -> str:
    """What the peers run, unless a test has a parameter of this name."""
    return PROGRAM


@pytest.fixture
def fabric(tmp_path: Path, program: str) -> Iterator[Fabric]:
    """Five peers, at five sites, with their data in `selvedge-data`."""
    folder = tmp_path / "selvedge-data"
    command = [program, "up", "--peers=5", "--sites=5", "--roles=40", f"--dir={folder}"]
    with subprocess.Popen(command) as up:
        try:
            deadline = time.monotonic() + LIMIT_S
            while not (folder / "fabric.json").exists():
                assert up.poll() is None
                assert time.monotonic() < deadline
                time.sleep(0.05)
            manifest = json.loads((folder / "fabric.json").read_bytes())
            yield Fabric(folder, manifest["token"], manifest["peers"])
        finally:
            up.terminate()


@pytest.fixture
def s3_user(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Has S3 tools run in an empty home, with keys that mean nothing."""
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "any")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "thing")
    monkeypatch.chdir(tmp_path)


@pytest.fixture(scope="session")
def browser() -> Iterator[Browser]:
    """The Chromium on the PATH."""
    path = shutil.which("chromium")
    assert path, "these tests need `chromium` on the PATH"
    expect.set_options(timeout=LIMIT_S * 1000)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path)


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    """A tab that fails the test if a script throws, or it asks for anything from another origin."""
    page = browser.new_page(viewport={"width": 1440, "height": 900})
    errors: list[object] = []
    urls: list[str] = []
    page.on("pageerror", lambda error: errors.append(error))
    page.on("request", lambda request: urls.append(request.url))
    yield page
    assert not errors
    assert [url for url in urls if not url.startswith(page.url)] == []
    page.close()
