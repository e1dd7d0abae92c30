"""`?watch`, from curl's place, from Python and from a page of another origin."""

import json
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing
from http.client import HTTPResponse
from signal import SIGSTOP, SIGTERM
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pytest
from playwright.sync_api import Browser
from selvedge_client import Client, RequestError

from .conftest import LIMIT_S, PROGRAM, Fabric
from .test_origins import Origin, ask, until


def client(fabric: Fabric, *peers: int, token: str = "") -> Client:
    return Client([fabric.url(it) for it in peers or range(5)], token or fabric.token)


def begin(fabric: Fabric, path: str, token: str = "", last: str = "") -> HTTPResponse:
    headers = {"Last-Event-ID": last} | ({"Authorization": f"Bearer {token}"} if token else {})
    answer: HTTPResponse = urlopen(Request(fabric.url(0) + path, headers=headers), timeout=LIMIT_S)
    return answer


def events(answer: HTTPResponse) -> Iterator[dict[str, str]]:
    event = {}
    for line in answer:
        name, _, value = line.decode().rstrip("\n").partition(": ")
        if value:
            event[name] = value
        elif event:
            yield event
            event = {}


def test_a_watch_goes_on_when_its_gateway_and_the_owner_fail(fabric: Fabric) -> None:
    writer = client(fabric)
    writer.call("list/a", "append", {"value": 0})
    owner = writer.placement("list/a")["owner"]
    owner_at = next(at for at, it in enumerate(fabric.peers) if it["id"] == owner)
    others = [it for it in range(5) if it != owner_at]
    bystander = next(
        it for it in others if fabric.peers[it]["id"] not in writer.placement("list/a")["holders"]
    )
    writer = client(fabric, *(it for it in others if it != bystander))
    watcher = client(fabric, bystander, owner_at, *others)
    with closing(watcher.watch("list/a", "read", {"from": 0})) as watch:
        assert next(watch)["values"] == [0]
        for value in range(1, 7):
            if value == 2:
                fabric.kill(owner_at)
            elif value == 4:
                fabric.send_signal(bystander, SIGSTOP)
            writer.call("list/a", "append", {"value": value})
            assert next(watch)["values"] == list(range(value + 1))
    fabric.kill(bystander)


def test_a_datasets_watch_has_each_version_once(fabric: Fabric) -> None:
    datasets = client(fabric, 1, 2).datasets

    def publish(*numbers: int) -> None:
        for it in numbers:
            assert datasets.publish("obs", {"file": bytes(it)}, public=True) == it

    publish(1, 2)
    with closing(client(fabric).datasets.watch("obs")) as watch:
        assert next(watch)["version"] == 2
        with begin(fabric, "/d/obs/?watch", last="1") as answer:
            fabric.send_signal(0, SIGTERM)
            assert [it.get("id", "end") for it in events(answer)] == ["2", "end"]
        publish(3, 4, 5)
        assert [next(watch)["bytes"] for _ in range(3)] == [3, 4, 5]
    datasets.retire("obs", 2)
    with closing(datasets.watch("obs", after=0)) as watch:
        assert [next(watch)["version"] for _ in range(4)] == [1, 3, 4, 5]


def test_idle_watches_write_nothing_and_repeat_nothing(fabric: Fabric) -> None:
    def logged() -> int:
        """Changes whenever a peer writes to a file of its data."""
        files = [it for it in fabric.folder.glob("fabric/peer-*/**/*") if it.is_file()]
        return sum(it.stat().st_mtime_ns for it in files if it.name not in ("log", "events"))

    def is_still() -> bool:
        before = logged()
        time.sleep(3)
        return logged() == before

    writer, path = client(fabric), "/v1/roles/list/a/read?watch&args=%7B%22from%22:1%7D"
    [writer.call("list/a", "append", {"value": it}) for it in "ab"]
    writer.datasets.publish("obs", {"file": b""})
    with ExitStack() as stack:
        first = next(events(stack.enter_context(begin(fabric, path, fabric.token))))
        assert json.loads(first["data"])["values"] == ["b"]
        stack.enter_context(begin(fabric, "/d/obs?watch", fabric.token))
        crowd = [begin(fabric, path, fabric.token, first["id"]) for _ in range(200)]
        [stack.enter_context(it) for it in crowd]
        until(is_still)
        writer.call("list/a", "append", {"value": "c"})
        assert all(json.loads(next(events(it))["data"])["values"] == ["b", "c"] for it in crowd)


def test_a_watch_ends_when_its_reader_may_no_longer_read(fabric: Fabric) -> None:
    datasets = client(fabric).datasets
    datasets.publish("obs", {"file": b""}, public=True)
    token = ask(fabric, "token", "create", "t", "--read=obs", "--read=list/a")["token"]
    holder = client(fabric, token=token)
    watches = [holder.watch("list/a", "read"), holder.datasets.watch("obs")]
    assert all(next(it) for it in watches)
    with begin(fabric, "/d/obs/?watch") as answer:
        datasets.publish("obs", {"file": b"secret"}, public=False)
        first, last = events(answer)
    assert (first["id"], last["event"], json.loads(last["data"])["status"]) == ("1", "end", 403)
    assert next(watches[1])["version"] == 2
    ask(fabric, "token", "revoke", "t")
    for watch in watches:
        with pytest.raises(RequestError, match="revoked"):
            next(watch)


def test_what_cannot_be_watched_is_refused(fabric: Fabric) -> None:
    client(fabric).datasets.publish("obs", {"file": b""})
    for path, token, status in [
        ("/d/obs/?watch", "", 401),
        ("/d/none/?watch", fabric.token, 404),
        ("/d/obs/1/?watch", fabric.token, 400),
        ("/v1/roles/list/a/read", fabric.token, 405),
        ("/v1/roles/list/a/read?watch&args=[", fabric.token, 400),
        ("/v1/roles/list/a/none?watch", fabric.token, 404),
        ("/v1/roles/list/a/append?watch&args=%7B%22value%22:1%7D", fabric.token, 400),
        ("/v1/roles/list/a/$delete?watch", fabric.token, 400),
    ]:
        with pytest.raises(HTTPError) as refusal:
            begin(fabric, path, token)
        assert refusal.value.status == status, path
    assert client(fabric).call("list/a", "read").value["values"] == []


@pytest.fixture
def site(monkeypatch: pytest.MonkeyPatch) -> Iterator[str]:
    """A page's origin, which the peers allow. It must come before `fabric`."""
    with Origin() as server:
        server.hook = lambda it: it.page()
        threading.Thread(target=server.serve_forever, daemon=True).start()
        monkeypatch.setenv("SELVEDGE_PEER_ALLOW_ORIGIN", server.url)
        yield server.url
        server.shutdown()


def test_only_a_page_of_an_allowed_origin_calls_roles(
    site: str, fabric: Fabric, browser: Browser
) -> None:
    client(fabric).datasets.publish("obs", {"file": b""}, public=True)
    calling = """async ([peer, token]) => {
        const headers = {Authorization: `Bearer ${token}`, "Idempotency-Key": location.host};
        const role = `${peer}/v1/roles/list/a`;
        await fetch(`${role}/append`, {method: "POST", headers, body: '{"value": 7}'});
        const reader = (await fetch(`${role}/read?watch`, {headers})).body.getReader();
        return new TextDecoder().decode((await reader.read()).value);
    }"""
    watching = """peer => new Promise(done => {
        new EventSource(`${peer}/d/obs/?watch`).onmessage = it => done(it.lastEventId);
    })"""
    with closing(browser.new_page()) as page:
        page.goto(site)
        assert '"values":[7]' in page.evaluate(calling, [fabric.url(0), fabric.token])
        page.goto(site.replace("127.0.0.1", "localhost"))
        with pytest.raises(Exception, match="Failed to fetch"):
            page.evaluate(calling, [fabric.url(0), fabric.token])
        assert page.evaluate(watching, fabric.url(0)) == "1"
    assert client(fabric).call("list/a", "read").value["values"] == [7]
    line = [PROGRAM, "peer", "--allow-origin=app.example"]
    assert (
        "an origin is like"
        in subprocess.run(line, capture_output=True, text=True, check=False).stderr
    )


def test_a_watch_names_the_versions_that_it_has_missed(fabric: Fabric) -> None:
    datasets = client(fabric).datasets
    for number in range(3):
        datasets.publish("obs", {"f": bytes([number])}, keep=1)
    with closing(datasets.watch("obs", after=1)) as watch:
        assert {"version": 3, "missed": [2, 2]}.items() <= next(watch).items()
        datasets.publish("obs", {"f": b"next"}, keep=1)
        assert "missed" not in next(watch)
