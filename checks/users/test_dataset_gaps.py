"""Known gaps in what publishing takes and fetching keeps."""

import io
import tarfile
from pathlib import Path

import pytest
from selvedge_client import Client

from .conftest import Fabric
from .test_python_datasets import post
from .test_s3 import selvedge


class GapError(Exception):
    """The symptom that a test names has shown."""


gap = pytest.mark.xfail(strict=True, raises=GapError)


@gap
def test_known_issue_a_fetch_gives_an_updated_file_the_default_mode(
    fabric: Fabric, tmp_path: Path
) -> None:
    datasets, copy = Client.local(fabric.folder).datasets, tmp_path / "copy"
    datasets.publish("obs", {"secret": b"1"})
    selvedge(fabric, "fetch", "obs", copy)
    default = (copy / "secret").stat().st_mode
    (copy / "secret").chmod(0o400)
    datasets.publish("obs", {"secret": b"2"})
    selvedge(fabric, "fetch", "obs", copy)
    if (copy / "secret").stat().st_mode == default:
        raise GapError


@gap
@pytest.mark.parametrize(
    ("paths", "cause"), [(["a/", "b/", "a/1", "b/2"], b"sort"), (["\u00e4\nb"], b"pax")]
)
def test_known_issue_some_sound_archives_are_refused(
    fabric: Fabric, paths: list[str], cause: bytes
) -> None:
    with tarfile.open(fileobj=(archive := io.BytesIO()), mode="w") as tar:
        for path in paths:
            info = tarfile.TarInfo(path)
            info.type = tarfile.DIRTYPE if path.endswith("/") else tarfile.REGTYPE
            tar.addfile(info, io.BytesIO())
    answer = post(fabric, archive.getvalue())
    if answer.status == 400 and cause in answer.data:
        raise GapError
    assert answer.status == 201, answer.data
