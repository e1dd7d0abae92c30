"""Moving the machines' records to the one that checks them. It authenticates nobody."""

import io
import socket
import socketserver
import tarfile
import threading
import time
from pathlib import Path

PORT = 3999
TAKEN = b"ok"


def send(records: Path, address: str, patience: int) -> None:
    """Tries until the receiver says that it has them."""
    packed = io.BytesIO()
    with tarfile.open(fileobj=packed, mode="w:gz", compresslevel=1) as archive:
        for path in records.iterdir():
            archive.add(path, path.name)
    deadline = time.monotonic() + patience
    while time.monotonic() < deadline:
        try:
            with socket.create_connection((address, PORT), patience) as link:
                link.sendall(packed.getvalue())
                link.shutdown(socket.SHUT_WR)
                if link.recv(len(TAKEN)) == TAKEN:
                    return
        except OSError as error:
            print(f"trying again: {error}")
        time.sleep(1)
    raise SystemExit(f"{address} did not take the records in {patience} s")


def receive(records: Path, address: str, senders: set[str], patience: int) -> None:
    done = threading.Event()

    class Taker(socketserver.StreamRequestHandler):
        def handle(self) -> None:
            with tarfile.open(fileobj=io.BytesIO(self.rfile.read())) as archive:
                archive.extractall(records, filter="data")
            self.wfile.write(TAKEN)
            senders.discard(self.client_address[0])
            if not senders:
                done.set()

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address, daemon_threads, request_queue_size = True, True, len(senders)

    with Server((address, PORT), Taker) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        if not done.wait(patience):
            raise SystemExit(f"no records came from {', '.join(sorted(senders))}")
