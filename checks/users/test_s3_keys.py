"""Private datasets over S3, with a token's keys."""

import time
from importlib import import_module
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl

import pytest
import urllib3
from selvedge_client import Client

from .conftest import PROGRAM, Fabric
from .test_host import Founder
from .test_origins import ask, free_ports, until
from .test_s3 import FILES, contents, refused, run

ODD = "a/naïve +%20&<b>?.txt"


@pytest.fixture
def token(fabric: Fabric, s3_user: None) -> str:
    """It reads `own`, beside which there are a private and a public dataset."""
    datasets = Client.local(fabric.folder).datasets
    datasets.publish("own", FILES)
    datasets.publish("other", {"a.csv": b"other"})
    datasets.publish("open", {"a.csv": b"open"}, public=True)
    return str(ask(fabric, "token", "create", "t", "--read=own*")["token"])


def keys_of(fabric: Fabric, token: str) -> tuple[str, str]:
    """From another peer than the one that checks them."""
    return Client([fabric.url(1)], token).s3_keys()


def endpoint(fabric: Fabric) -> str:
    return f"http://{fabric.peers[0]['s3']}"


def client(fabric: Fabric, keys: tuple[str, str], signature: str = "s3v4") -> Any:
    config = import_module("botocore.config").Config(signature_version=signature)
    session = import_module("botocore.session").get_session()
    session.set_credentials(*keys)
    return session.create_client("s3", endpoint_url=endpoint(fabric), config=config)


def test_the_aws_command_and_rclone_copy_a_private_dataset(
    fabric: Fabric, token: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    key, secret = keys_of(fabric, token)
    remote = f":s3,provider=Other,endpoint='{endpoint(fabric)}'"
    run("rclone", "copy", f"{remote},access_key_id={key},secret_access_key={secret}:own/1", "one")
    Path(".aws").mkdir()
    curl = f'curl -sf -H "Authorization: Bearer {token}" {fabric.url(2)}/v1/s3-keys'
    Path(".aws/config").write_text(f"[default]\ncredential_process = {curl}\n")
    for name in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"]:
        monkeypatch.delenv(name)
    aws = ["aws", "--endpoint-url", endpoint(fabric), "s3"]
    run(*aws, "sync", "s3://own/1", "two")
    assert contents(Path("one")) == contents(Path("two")) == FILES
    assert run(*aws, "ls").split()[2::3] == ["open", "own"]
    assert urllib3.request("GET", run(*aws, "presign", f"s3://own/1/{ODD}").strip()).data == b"odd"


def test_keys_open_only_what_their_token_does_and_end_with_it(fabric: Fabric, token: str) -> None:
    keys = keys_of(fabric, token)
    s3, admin = client(fabric, keys), client(fabric, keys_of(fabric, fabric.token))
    answer = s3.get_object(Bucket="own", Key="1/a.csv", Range="bytes=1-")
    assert (answer["Body"].read(), answer["CacheControl"]) == (b",2\n", "private, no-cache")
    assert s3.get_object(Bucket="open", Key="1/a.csv")["Body"].read() == b"open"
    assert admin.get_object(Bucket="other", Key="1/a.csv")["Body"].read() == b"other"
    assert s3.get_bucket_acl(Bucket="own")["Grants"] == []
    with refused("NoSuchKey", 404):
        s3.get_object(Bucket="own", Key="1/none")
    for bucket in ["other", "none", "own-none"]:
        with refused("AccessDenied", 403):
            s3.get_object(Bucket=bucket, Key="1/a.csv")
        with refused("AccessDenied", 403):
            s3.list_objects_v2(Bucket=bucket)
    with refused("AccessDenied", 403):
        admin.put_object(Bucket="own", Key="1/a.csv", Body=b"")
    for code, wrong in {
        "AccessDenied": ("any", "thing"),
        "SignatureDoesNotMatch": (keys[0], keys_of(fabric, fabric.token)[1]),
        "InvalidAccessKeyId": ("SELVEDGE" + "0" * 16, keys[1]),
    }.items():
        with refused(code, 403):
            client(fabric, wrong).get_object(Bucket="own", Key="1/a.csv")
    with refused("InvalidRequest"):
        client(fabric, keys, "s3").get_object(Bucket="own", Key="1/a.csv")
    url = s3.generate_presigned_url("get_object", {"Bucket": "own", "Key": "1/a.csv"})
    assert urllib3.request("GET", url).status == 200
    ask(fabric, "token", "revoke", "t")
    until(lambda: urllib3.request("GET", url).status == 403)
    with refused("AccessDenied", 403):
        s3.list_objects_v2(Bucket="own")


@pytest.mark.parametrize("signature", ["s3", "s3v4"])
def test_a_presigned_address_opens_one_file_for_a_while(
    fabric: Fabric, token: str, signature: str
) -> None:
    s3 = client(fabric, keys_of(fabric, token), signature)
    odd, plain, brief = (
        s3.generate_presigned_url("get_object", {"Bucket": "own", "Key": f"1/{name}"}, seconds)
        for name, seconds in [(ODD, 600), ("a.csv", 600), ("a.csv", 1)]
    )
    assert urllib3.request("GET", odd).data == b"odd" and token not in odd
    time.sleep(2)
    path, query = plain.split("?")
    for url in [brief, plain.replace("a.csv", "link"), path, f"{endpoint(fabric)}/own?{query}"]:
        assert urllib3.request("GET", url).status == 403


def test_no_header_gives_a_presigned_address_more_time(fabric: Fabric, token: str) -> None:
    s3 = client(fabric, keys_of(fabric, token))
    url = s3.generate_presigned_url("get_object", {"Bucket": "own", "Key": "1/a.csv"}, 1)
    time.sleep(2)
    rest, signature = url.split("&X-Amz-Signature=")
    fields = dict(parse_qsl(rest))
    for signed in ["host", "host;x-amz-date"]:
        scope = f"Credential={fields['X-Amz-Credential']}, SignedHeaders={signed}"
        headers = {
            "Authorization": f"AWS4-HMAC-SHA256 {scope}, Signature={signature}",
            "x-amz-date": fields["X-Amz-Date"],
            "x-amz-content-sha256": "UNSIGNED-PAYLOAD",
        }
        assert urllib3.request("GET", rest, headers=headers).status == 403


def test_revoking_a_host_ends_all_keys_and_leaves_what_is_public(
    fabric: Fabric, token: str
) -> None:
    old = keys_of(fabric, token)
    s3 = client(fabric, old)
    url = s3.generate_presigned_url("get_object", {"Bucket": "own", "Key": "1/a.csv"})
    assert urllib3.request("GET", url).status == 200
    ask(fabric, "revoke", "cork")
    until(lambda: urllib3.request("GET", url).status == 403)
    with refused("InvalidAccessKeyId", 403):
        s3.list_buckets()
    assert s3.get_object(Bucket="open", Key="1/a.csv")["Body"].read() == b"open"
    new = keys_of(fabric, token)
    assert new[1] != old[1]
    assert client(fabric, new).get_object(Bucket="own", Key="1/a.csv")["Body"].read()


@pytest.mark.parametrize("is_allowed", [False, True])
def test_keys_cross_no_network_in_plain_http_unasked(tmp_path: Path, is_allowed: bool) -> None:
    peer, (port,) = Founder(tmp_path), free_ports(1)
    options = [f"--s3=0.0.0.0:{port}", f"--allow-plain-http={str(is_allowed).lower()}"]
    with peer.running(PROGRAM, *peer.as_peer, f"--dir={peer.folder}/data/a-0", *options):
        url = (
            f"http://127.0.0.1:{port}/a/1/b?AWSAccessKeyId=SELVEDGE0&Signature=a&Expires=9999999999"
        )
        code = b"InvalidAccessKeyId" if is_allowed else b"only with HTTPS"
        assert code in urllib3.request("GET", url).data
