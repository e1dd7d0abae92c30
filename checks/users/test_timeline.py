"""A trace's timeline, in a real browser."""

import json
import subprocess
from pathlib import Path

import pytest
from playwright.sync_api import Page, expect

from .conftest import PROGRAM, ROOT

MARKUP = "</script><img src=x>"

# No failover is this quick, so the run breaks its expectation.
DOOMED = f"""
name = {json.dumps(MARKUP)}
duration = "6s"
fabric = {{ peers = 5, sites = 5, roles = 16 }}
load = {{ rate = 100, preload_chunks = 10 }}
fault = [{{ at = "2s", kind = "kill", who = "peer:1", lasts = "3s" }}]
expect = {{ generation_changes = 0 }}
"""


def show(page: Page, scenario: Path, folder: Path) -> int:
    trace, html = folder / "run.trace", folder / "run.html"
    run = subprocess.run([PROGRAM, "sim", scenario, "--trace", trace], check=False)
    subprocess.run([PROGRAM, "trace", trace, "--html", html], check=True)
    page.goto(html.as_uri())
    return run.returncode


def test_it_marks_the_violation_and_keeps_names_as_text(page: Page, tmp_path: Path) -> None:
    (tmp_path / "doomed.toml").write_text(DOOMED)
    assert show(page, tmp_path / "doomed.toml", tmp_path) == 1
    expect(page.locator("h1")).to_have_text(f"{MARKUP}, seed 1")
    expect(page.locator("img")).to_have_count(0)
    expect(page.locator("#chart line.violation")).to_contain_text("generation_changes")
    expect(page.locator("#chart rect.dead title")).to_contain_text("killed")
    expect(page.locator("tbody")).to_contain_text("4 of 5 up")
    assert page.locator("#chart rect.odd").count() > 0, "some role has a second generation"

    expect(page.locator("tbody")).to_contain_text("after peer-1: killed at")
    page.get_by_label("Filter").fill("list/1")
    expect(page.locator("tbody")).to_contain_text("list/1 ")
    expect(page.locator("#chart")).not_to_contain_text("list/10")
    expect(page.locator("tbody")).not_to_contain_text("list/10")

    page.get_by_role("button", name="Load only").click()
    expect(page.locator("#chart line.violation")).to_have_count(0)
    page.locator("#verdict button").click()
    expect(page.locator("#chart line.violation")).to_have_count(1)


def test_it_does_not_call_a_trace_clean_that_was_cut_short(page: Page, tmp_path: Path) -> None:
    (tmp_path / "doomed.toml").write_text(DOOMED)
    show(page, tmp_path / "doomed.toml", tmp_path)
    trace = tmp_path / "run.trace"
    whole = trace.read_bytes()
    line_end = whole.index(b"\n", len(whole) // 2) + 1
    for length in [line_end, line_end + 3]:
        trace.write_bytes(whole[:length])
        subprocess.run([PROGRAM, "trace", trace, "--html", tmp_path / "run.html"], check=True)
        page.reload()
        expect(page.locator("#verdict")).to_contain_text("cut short")
        expect(page.locator("#verdict")).not_to_contain_text("no violation")


def test_it_draws_every_kind_of_fault(page: Page, tmp_path: Path) -> None:
    assert show(page, ROOT / "scenarios/every-fault.toml", tmp_path) == 0
    expect(page.locator("#verdict")).to_have_text("This trace has no violation.")
    for kind in ["dead", "paused", "cut", "impaired", "instant"]:
        assert page.locator(f"#chart rect.{kind} title").count() > 0, kind
    for mistake in ["undefined", "NaN", "[object"]:
        assert mistake not in page.locator("#chart").inner_html() + page.inner_text("tbody")


def test_it_sums_up_many_faults_by_site(page: Page, tmp_path: Path) -> None:
    (tmp_path / "large.toml").write_text("""
        name = "large"
        duration = "4s"
        fabric = { peers = 200, sites = 5, largest_site = 50, roles = 100 }
        fault = [{ at = "1s", kind = "kill", who = "site:0", lasts = ["1s", "2s"] }]
    """)
    assert show(page, tmp_path / "large.toml", tmp_path) == 0
    expect(page.locator("#chart rect.dead title")).to_contain_text("50 peers: killed")


def test_it_gives_the_real_cause_of_each_change_of_owner(page: Page, tmp_path: Path) -> None:
    (tmp_path / "leave.toml").write_text("""
        name = "leave"
        duration = "20s"
        fabric = { peers = 5, sites = 5, roles = 40, slots = 64 }
        fault = [
            { at = "1s", kind = "pause", who = "peer:1", lasts = "100ms" },
            { at = "12s", kind = "leave", who = "peer:3" },
        ]
    """)
    assert show(page, tmp_path / "leave.toml", tmp_path) == 0
    causes = [text for text in page.locator("#chart title").all_text_contents() if "after" in text]
    assert causes
    assert [cause for cause in causes if "after peer-3: left at" not in cause] == []


@pytest.mark.parametrize(
    ("harmless", "grave", "cause"),
    [
        ('kind = "lossy", amount = "0.1%"', 'kind = "partition", from = "peer:1"', "cut "),
        ('kind = "partition", from = "peer:2"', 'kind = "lossy", amount = "100%"', "loses 100%"),
    ],
)
def test_it_does_not_blame_a_lasting_fault_that_the_peer_has_lived_with(
    page: Page, tmp_path: Path, harmless: str, grave: str, cause: str
) -> None:
    struck = [0, 2, 3, 4] if "from" in grave else [1]
    faults = [f'{{ at = "1s", who = "peer:1", lasts = "16s", {harmless} }}']
    faults += [f'{{ at = "8s", who = "peer:{peer}", lasts = "8s", {grave} }}' for peer in struck]
    (tmp_path / "lasting.toml").write_text(f"""
        name = "lasting"
        duration = "20s"
        fabric = {{ peers = 5, sites = 5, roles = 20, slots = 64 }}
        fault = [{", ".join(faults)}]
    """)
    assert show(page, tmp_path / "lasting.toml", tmp_path) == 0
    titles = page.locator("#chart title").all_text_contents()
    downs = [text for text in titles if "marked it down" in text]
    assert downs
    assert [text for text in downs if f"after peer-1: {cause}" not in text] == []
