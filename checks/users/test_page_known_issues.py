"""What the page still gets wrong. Each test is expected to fail, and only at its last line."""

import signal
from typing import Any

import pytest
from playwright.sync_api import Page, expect
from selvedge_client import Client

from .conftest import Fabric
from .test_page import sign_in

pytestmark = pytest.mark.xfail(raises=pytest.fail.Exception, strict=True)


def require(holds: object, issue: str) -> None:
    if not holds:
        pytest.fail(issue)


def watch(fabric: Fabric, page: Page) -> None:
    page.goto(fabric.url(0))
    sign_in(page, fabric.token)
    expect(page.get_by_role("status")).to_contain_text("Healthy")


def await_a_refresh(page: Page) -> None:
    """Each ends by asking for the metrics."""
    for _ in range(2):
        with page.expect_request("**/metrics"):
            pass


def watch_an_overview(fabric: Fabric, page: Page) -> dict[str, Any]:
    """Gives the view that the page sees, which the test may then change."""
    headers = {"Authorization": f"Bearer {fabric.token}"}
    answer = page.request.get(f"{fabric.url(0)}/v1/overview", headers=headers)
    overview: dict[str, Any] = answer.json()
    overview["view"] = 1000
    page.route("**/v1/overview", lambda route: route.fulfill(json=overview))
    watch(fabric, page)
    return overview


def test_known_issue_a_refresh_keeps_the_focus(fabric: Fabric, page: Page) -> None:
    watch(fabric, page)
    with page.expect_response("**/v1/sites"):
        page.locator("#peers button").first.focus()
    await_a_refresh(page)
    require(page.locator("#peers button:focus").count(), "the focus is lost")


def test_known_issue_a_quick_restart_shows_as_one(fabric: Fabric, page: Page) -> None:
    overview = watch_an_overview(fabric, page)
    overview["view"] = overview["peers"][3]["since_view"] = 1002
    expect(page.locator("#changes")).to_contain_text("1002")
    require("restart" in page.locator("#changes").inner_text(), "the peer only came up")


def test_known_issue_the_peers_that_a_majority_lacks_are_named(fabric: Fabric, page: Page) -> None:
    watch(fabric, page)
    missing = (2, 3, 4)
    for peer in missing:
        fabric.send_signal(peer, signal.SIGSTOP)
    for peer in missing:
        fabric.send_signal(peer, signal.SIGKILL)
    expect(page.get_by_role("status")).to_contain_text("No majority")
    await_a_refresh(page)
    text = " ".join(page.locator("#health, #troubles").all_inner_texts())
    # Without a majority, an orderly stop would only wait.
    for peer in (0, 1):
        fabric.send_signal(peer, signal.SIGKILL)
    require(all(f"peer-{peer}" in text for peer in missing), "they are not named")


def test_known_issue_a_role_that_is_not_declared_is_found(fabric: Fabric, page: Page) -> None:
    Client([fabric.url(0)], fabric.token).call("list/orders", "append", {"value": 1})
    watch(fabric, page)
    expect(page.locator("#lines tbody tr")).to_have_count(5)
    page.get_by_label("Filter").fill("list/orders")
    await_a_refresh(page)
    require(page.locator("#roles tbody tr").count(), "no role is found")


def test_known_issue_a_handoff_from_a_full_disk_has_its_cause(fabric: Fabric, page: Page) -> None:
    overview = watch_an_overview(fabric, page)
    kind = overview["kinds"][0]
    owner = kind["owners"][0]
    overview["peers"][owner].update(disk="full", notes=["its disk is full"])
    kind["owners"][0] = next(holder for holder in kind["holders"][0] if holder != owner)
    overview["view"] = 1001
    expect(page.locator("#changes")).to_contain_text("1 handoff")
    require("full" in page.locator("#changes").inner_text(), "no cause is given")
