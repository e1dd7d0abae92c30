"""The page that every peer serves, in a real browser."""

import io
import os
import signal
import socket
import subprocess
import time
from pathlib import Path
from typing import Any

from playwright.sync_api import Page, Route, expect
from selvedge_client import Client

from .conftest import LIMIT_S, Fabric
from .test_host import eventually
from .test_origins import ask, run, until

MARKUP = "<img src=x><b>bold</b>"


def sign_in(page: Page, token: str) -> None:
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Watch").click()


def test_it_shows_latency_and_then_the_handoffs_from_a_dead_peer(
    fabric: Fabric, page: Page
) -> None:
    page.goto(fabric.url(0))
    sign_in(page, "wrong")
    expect(page.get_by_role("alert")).to_contain_text("not one of this fabric's")
    sign_in(page, fabric.token)
    expect(page.locator("#figures")).to_contain_text("Peers up5 of 5")
    expect(page.locator("#roles tbody tr")).to_have_count(40)

    # The page counts only what follows its first look at the metrics.
    expect(page.locator("#latency")).to_contain_text("Role calls")
    client = Client([fabric.url(0)], fabric.token)
    client.call("list/0", "append", {"value": 1})
    expect(page.locator("#latency tr", has_text="Role calls")).to_contain_text(" ms")

    role = next(
        f"list/{n}" for n in range(40) if client.placement(f"list/{n}")["owner"] == "peer-3"
    )
    fabric.send_signal(3, signal.SIGKILL)
    expect(page.locator("#figures")).to_contain_text("Peers up4 of 5")
    heir = client.placement(role)["owner"]
    expect(page.locator("#changes")).to_contain_text(f"{role} peer-3 → {heir}")
    page.locator("#sites i.down").click()
    expect(page.locator("#peers tbody tr")).to_have_count(1)
    expect(page.locator("#peers tbody")).to_contain_text("its port refused connections")

    expect(page.locator("#roles tbody tr").first).to_contain_text("peer-3")

    fabric.send_signal(0, signal.SIGKILL)
    expect(page.get_by_role("status")).to_contain_text("No news from this peer")
    expect(page.locator("main .up:not(.legend *)")).to_have_count(0)


def test_it_shows_failed_downloads_suspended_roles_and_what_it_has_missed(
    fabric: Fabric, page: Page
) -> None:
    headers = {"Authorization": f"Bearer {fabric.token}"}
    page.goto(fabric.url(0))
    sign_in(page, fabric.token)
    reads = page.locator("#latency tr", has_text="File reads").locator("td").last
    expect(reads).to_have_text("0")
    name = Client([fabric.url(0)], fabric.token).put_file(io.BytesIO(os.urandom(24 << 20)))
    host, port = fabric.peers[0]["http"].split(":")
    with socket.create_connection((host, int(port))) as link:
        head = f"GET /v1/files/{name} HTTP/1.1\r\nHost: {host}\r\n"
        link.sendall(f"{head}Authorization: Bearer {fabric.token}\r\n\r\n".encode())
        assert link.recv(12) == b"HTTP/1.1 200"
    expect(reads).to_have_text("1")

    Client.local(fabric.folder).suspend("list/7")
    expect(page.locator("#roles tbody tr").first).to_contain_text("list/7")
    expect(page.locator("#roles tbody tr").first).to_contain_text("suspended")

    page.goto(f"{fabric.url(0)}/healthz")
    assert page.request.put(f"{fabric.url(0)}/v1/pins/makes-a-view", headers=headers).ok
    page.goto(fabric.url(0))
    expect(page.locator("#changes")).to_contain_text("passed while this page was away")

    # Another fabric at this address would refuse the token too.
    page.evaluate("sessionStorage.token = 'old'")
    expect(page.get_by_role("alert")).to_contain_text("not one of this fabric's")
    expect(page.locator("#peers tr, #changes li")).to_have_count(0)


def test_it_counts_a_chunk_that_was_cut_short_as_failed(fabric: Fabric, page: Page) -> None:
    page.goto(fabric.url(0))
    sign_in(page, fabric.token)
    failed = page.locator("#latency tr", has_text="Chunk reads").locator("td").last
    expect(failed).to_have_text("0")
    name = Client([fabric.url(0)], fabric.token).put(os.urandom(4 << 20))
    host, port = fabric.peers[0]["http"].split(":")
    with socket.socket() as link:
        # Small segments keep the kernels from taking the whole chunk.
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1200)
        link.connect((host, int(port)))
        head = f"GET /v1/chunks/{name} HTTP/1.1\r\nHost: {host}\r\n"
        link.sendall(f"{head}Authorization: Bearer {fabric.token}\r\n\r\n".encode())
        assert link.recv(12) == b"HTTP/1.1 200"
    expect(failed).to_have_text("1")


def test_it_counts_requests_whose_client_gave_up_as_failed(fabric: Fabric, page: Page) -> None:
    page.goto(fabric.url(0))
    sign_in(page, fabric.token)
    host, port = fabric.peers[0]["http"].split(":")
    headers = f"Host: {host}\r\nAuthorization: Bearer {fabric.token}\r\nContent-Length: 2\r\n\r\n"

    def give_up(kind: str, path: str, body: str) -> None:
        failed = page.locator("#latency tr", has_text=kind).locator("td").last
        expect(failed).to_have_text("0")
        with socket.create_connection((host, int(port))) as link:
            link.sendall(f"POST {path} HTTP/1.1\r\n{headers}{body}".encode())
            page.wait_for_timeout(500)
        expect(failed).to_have_text("1")

    # One call is never answered, and two uploads never end.
    for peer in range(1, 5):
        fabric.send_signal(peer, signal.SIGSTOP)
    try:
        give_up("Role calls", "/v1/roles/list/0/read", "{}")
    finally:
        for peer in range(1, 5):
            fabric.send_signal(peer, signal.SIGCONT)
    give_up("Chunk writes", "/v1/chunks", "x")
    give_up("File writes", "/v1/files", "x")


def test_it_shows_missing_copies_and_does_not_guess_without_a_majority(
    fabric: Fabric, page: Page
) -> None:
    page.goto(fabric.url(0))
    sign_in(page, fabric.token)
    expect(page.get_by_role("status")).to_contain_text("Healthy")
    expect(page.locator("#copies")).to_contain_text("Slots with three copies65,536 of 65,536")
    expect(page.locator("#copies")).to_contain_text("Least free, on peer-")

    fabric.send_signal(3, signal.SIGKILL)
    expect(page.get_by_role("status")).to_contain_text("Degraded")
    expect(page.locator("#troubles")).to_contain_text("peer-3 is down")
    expect(page.locator("#copies")).to_contain_text("Slots with three copiesat least ")
    expect(page.locator("#changes")).to_contain_text("peer-3 its port refused connections")
    page.reload()
    expect(page.locator("#changes")).to_contain_text("peer-3 its port refused connections")

    fabric.send_signal(4, signal.SIGKILL)
    expect(page.get_by_role("status")).to_contain_text("Unavailable")
    expect(page.locator("#roles tbody tr").first).to_contain_text("none")

    fabric.send_signal(2, signal.SIGKILL)
    expect(page.get_by_role("status")).to_contain_text("No majority")
    expect(page.locator("#figures")).to_contain_text("Peers upunknown")
    expect(page.locator("#sites i.up")).to_have_count(0)
    expect(page.get_by_role("status")).to_contain_text("Missing: peer-2, peer-3, peer-4")
    expect(page.locator("#troubles")).to_contain_text("peer-2 does not answer")


def test_a_refresh_takes_neither_the_focus_nor_a_click(fabric: Fabric, page: Page) -> None:
    page.goto(fabric.url(0))
    sign_in(page, fabric.token)
    fabric.send_signal(3, signal.SIGKILL)
    headers = {"Authorization": f"Bearer {fabric.token}"}

    def await_view(view: int) -> None:
        """The fabric may make a later one before the page looks."""
        eventually(lambda: int(page.locator("#figures dd").first.inner_text()) >= view)

    for turn, part in enumerate(["#troubles", "#sites", "#lines", "#peers", "#roles"]):
        expect(page.locator("#troubles")).to_contain_text("peer-3 is down")
        page.get_by_label("Filter").fill("")
        link = page.locator(f"{part} .link").first
        name = link.inner_text()
        link.hover()
        page.mouse.down()
        assert page.request.put(f"{page.url}v1/pins/view-{turn}", headers=headers).ok
        await_view(page.request.get(f"{page.url}v1/status", headers=headers).json()["view"])
        expect(link).to_be_focused(timeout=1)
        # Other parts may have grown meanwhile.
        box = link.bounding_box()
        assert box
        page.mouse.move(box["x"] + 2, box["y"] + box["height"] / 2)
        page.mouse.up()
        expect(page.get_by_label("Filter")).to_have_value(name)


def test_it_shows_a_restart_between_two_refreshes(fabric: Fabric, page: Page) -> None:
    headers = {"Authorization": f"Bearer {fabric.token}"}
    overview = page.request.get(f"{fabric.url(0)}/v1/overview", headers=headers).json()
    page.route("**/v1/overview", lambda route: route.fulfill(json=overview))
    page.goto(fabric.url(0))
    sign_in(page, fabric.token)
    expect(page.locator("#figures")).to_contain_text("Peers up5 of 5")
    deadline = time.monotonic() + LIMIT_S
    fabric.kill(3)
    with subprocess.Popen(fabric.peers[3]["command"]) as peer:
        try:
            was = overview["peers"][3]
            now = was
            while now["since_view"] == was["since_view"] or not now["up"]:
                assert time.monotonic() < deadline
                now = page.request.get(f"{page.url}v1/overview", headers=headers).json()["peers"][3]
            page.unroute("**/v1/overview")
            changes = page.locator("#changes")
            expect(changes).to_contain_text("1 peer restarted or briefly down at site-3")
            expect(changes).to_contain_text("(peer-3 was briefly away)")
        finally:
            peer.kill()


def test_it_finds_roles_that_are_not_declared(fabric: Fabric, page: Page) -> None:
    client = Client([fabric.url(0)], fabric.token)
    client.call("list/groceries", "append", {"value": 1})
    page.goto(fabric.url(0))
    sign_in(page, fabric.token)
    page.get_by_label("Filter").fill("grocer")
    page.get_by_role("button", name="list/groceries").click()
    owner = page.locator("#roles tbody td").nth(1)
    expect(owner).to_have_text(str(client.placement("list/groceries")["owner"]))
    page.get_by_label("Filter").fill("list/unused")
    expect(page.locator("#roles tbody")).to_contain_text("nothing stored")
    expect(owner).to_have_text(str(client.placement("list/unused")["owner"]))


def test_it_shows_risks_leftovers_and_lost_chunks(fabric: Fabric, page: Page) -> None:
    page.goto(fabric.url(0))
    sign_in(page, fabric.token)
    expect(page.locator("#copies")).to_contain_text("Lost chunks0Slots in one site or host0")
    headers = {"Authorization": f"Bearer {fabric.token}"}
    health = page.request.get(f"{page.url}v1/health", headers=headers).json()
    risk = {"name": MARKUP, "slots_lost": 9, "slots_stopped": 0, "text": f"the loss of {MARKUP}"}
    leftovers = {"peer": "peer-1", "cause": "leftovers", "slots": 2, "text": "peer-1 keeps data"}
    health.update(lost_chunks=3, troubles=[leftovers], exposure={"site": None, "host": risk})
    page.route("**/v1/health", lambda route: route.fulfill(json=health))
    expect(page.locator("#copies")).to_contain_text("Lost chunks3")
    expect(page.locator("#copies")).to_contain_text("Slots in one site or host9")
    expect(page.locator("#troubles li")).to_have_text(
        ["peer-1 keeps data", f"the loss of {MARKUP}"]
    )


def large_overview(peer: dict[str, Any], *, site_is_down: bool) -> dict[str, Any]:
    """4,000 copies of a real peer, 300 of them at a site whose name is markup."""
    peers = [
        {**peer, "id": f"peer-{n}", "site": MARKUP if n < 300 else f"site-{n % 59 + 1}"}
        for n in range(4000)
    ]
    owners = [n % 4000 for n in range(12_000)]
    if site_is_down:
        owners = [owner + 300 if owner < 300 else owner for owner in owners]
        for down in peers[:300]:
            down.update(up=False, state="down", since_view=1001, notes=["it was silent"])
    holders = [[owner] for owner in owners]
    kinds = [{"kind": "list", "count": len(owners), "owners": owners, "holders": holders}]
    return {"view": 1000 + site_is_down, "slots_in_flux": 0, "peers": peers, "kinds": kinds}


def test_it_sums_up_4000_peers_and_keeps_names_as_text(fabric: Fabric, page: Page) -> None:
    headers = {"Authorization": f"Bearer {fabric.token}"}
    peer = page.request.get(f"{fabric.url(0)}/v1/overview", headers=headers).json()["peers"][0]
    overview = large_overview(peer, site_is_down=False)
    page.route("**/v1/overview", lambda route: route.fulfill(json=overview))
    page.goto(fabric.url(0))
    sign_in(page, fabric.token)
    expect(page.locator("#sites i.up")).to_have_count(4000)

    overview.update(large_overview(peer, site_is_down=True))
    expect(page.locator("#changes")).to_contain_text(f"300 peers down at {MARKUP}")
    expect(page.locator("#changes")).to_contain_text("900 handoffs")
    overview.update(slots_full=7)
    expect(page.get_by_role("status")).to_contain_text("Writes of new chunks are refused in 7 of")
    expect(page.locator("#peers caption")).to_have_text("The first 100 of 4,000 peers")
    page.get_by_label("Filter").fill("list/11999")
    expect(page.locator("#roles tbody")).to_contain_text("peer-3999")
    expect(page.locator("img, b")).to_have_count(0)


def test_it_lists_datasets(fabric: Fabric, page: Page, program: str, tmp_path: Path) -> None:
    (tmp_path / "tree").mkdir()
    (tmp_path / "tree/data").write_text("some bytes")
    folder = next(tmp_path.rglob("fabric.json")).parent
    publish = [program, "dataset", "publish", "obs", str(tmp_path / "tree"), "--dir", str(folder)]
    subprocess.run(publish, check=True, timeout=LIMIT_S)
    page.goto(fabric.url(0))
    sign_in(page, fabric.token)
    expect(page.locator("#datasets tr", has_text="obs@1")).to_contain_text("private")
    for peer in range(1, 5):
        fabric.send_signal(peer, signal.SIGKILL)
    expect(page.locator("#datasets")).to_contain_text("can't be listed")
    expect(page.locator("#datasets")).not_to_contain_text("private")
    expect(page.locator("#latency")).to_contain_text("Dataset reads")


def test_it_shows_a_rollout_with_the_hosts_that_need_attention_first(
    fabric: Fabric, page: Page
) -> None:
    with page.expect_response("**/v1/rollout") as answer:
        page.goto(fabric.url(0))
        sign_in(page, fabric.token)
    calm = answer.value.json()
    assert (calm["state"], len(calm["peers_not_following"])) == ("none", 5)
    expect(page.locator("#rollout")).to_be_hidden()

    host = {"host": "a-0", "site": "oslo", "build": "1", "state": "done", "cause": ""}
    hosts = [host, host | {"host": "b-0", "state": "failed", "cause": MARKUP}]
    halted = calm | {"state": "halted", "text": "halted", "cause": "on b-0", "hosts": hosts}
    page.route("**/v1/rollout", lambda route: route.fulfill(json=halted))
    expect(page.locator("#rollout")).to_have_text("halted; on b-0")
    expect(page.locator("#hosts tbody tr").first).to_contain_text(f"failed: {MARKUP}")
    expect(page.locator("#hosts caption")).to_contain_text("Not following: 5 peers")


def test_it_shows_a_stale_mirror_as_health_and_the_metrics_do(fabric: Fabric, page: Page) -> None:
    page.goto(fabric.url(0))
    sign_in(page, fabric.token)
    ask(fabric, "mirror", "add", "obs", "http://127.0.0.1:9/", "--every=1s")
    until(lambda: "the mirror obs is stale" in run(fabric, "status").stdout)
    expect(page.get_by_role("status")).to_contain_text("But the mirror obs is stale")
    expect(page.locator("#health")).to_have_class("unsettled")
    expect(page.locator("#troubles")).to_contain_text("the mirror obs is stale")
    headers = {"Authorization": f"Bearer {fabric.token}"}
    metrics = page.request.get(f"{page.url}metrics", headers=headers).text()
    assert "selvedge_fabric_stale_mirrors 1" in metrics


def test_it_refuses_a_token_that_reads_one_dataset(fabric: Fabric, page: Page) -> None:
    page.goto(fabric.url(0))
    sign_in(page, ask(fabric, "token", "create", "guest", "--read=obs")["token"])
    expect(page.get_by_role("alert")).to_contain_text("Refused")
    expect(page.locator("main")).to_be_hidden()


def test_one_region_is_not_one_site(fabric: Fabric, page: Page) -> None:
    page.goto(fabric.url(0))
    headers = {"Authorization": f"Bearer {fabric.token}"}
    health = page.request.get(f"{page.url}v1/health", headers=headers).json()
    region = {"name": "eu", "slots_lost": 9, "slots_stopped": 0, "text": "the loss of eu"}
    health.update(exposure={"region": region, "site": None, "host": None})
    page.route("**/v1/health", lambda route: route.fulfill(json=health))
    sign_in(page, fabric.token)
    expect(page.locator("#troubles")).to_contain_text("the loss of eu")
    expect(page.locator("#copies")).to_contain_text("Slots in one site or host0")


def test_it_waits_for_the_datasets_that_can_be_listed(fabric: Fabric, page: Page) -> None:
    held: list[Route] = []
    page.route("**/d/", lambda route: held.append(route))
    page.goto(fabric.url(0))
    sign_in(page, fabric.token)
    expect(page.locator("#figures")).to_contain_text("Peers up5 of 5")
    # So long does a gateway wait for a catalog that has no quorum.
    page.wait_for_timeout(8000)
    counts = ["version", "files", "bytes", "kept_versions", "used_bytes", "published_ms"]
    listed = {"name": "obs", **dict.fromkeys(counts, 1)}
    held[0].fulfill(json={"datasets": [listed], "next": "?from=a"})
    expect(page.locator("#datasets")).to_contain_text("obs@1")
