"""Moving the machines' records to the one that checks them. It authenticates nobody."""

import socket
import tarfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PORT = 3999


def send(records: Path, address: str, patience: int) -> None:
    with (
        socket.create_connection((address, PORT), patience) as link,
        link.makefile("wb") as stream,
        tarfile.open(fileobj=stream, mode="w|gz") as archive,
    ):
        for path in records.iterdir():
            archive.add(path, path.name)


def receive(records: Path, address: str, senders: int, patience: int) -> None:
    def take(link: socket.socket) -> None:
        link.settimeout(patience)
        with link, tarfile.open(fileobj=link.makefile("rb"), mode="r|gz") as archive:
            archive.extractall(records, filter="data")

    with socket.create_server((address, PORT), backlog=senders) as server:
        server.settimeout(patience)
        with ThreadPoolExecutor(64) as pool:
            list(pool.map(take, (server.accept()[0] for _ in range(senders))))
