"""A cancelled export replaces no later one, even in a store that has no conditional writes."""

import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import lab
import pytest


class Replaced(Exception):
    """The bug. A failed assertion is a fault of the case."""


class Store(BaseHTTPRequestHandler):
    """Has one object, and applies the first write only when it is told to."""

    def do_HEAD(self):
        self.send_error(404)

    def do_GET(self):
        self.answer(b"<ListBucketResult/>")

    def do_PUT(self):
        store, body = self.server, self.rfile.read(int(self.headers["Content-Length"]))
        if not store.has_first.is_set():
            store.has_first.set()
            store.may_go_on.wait()
        store.writes.append(body)
        self.answer(b"")

    def answer(self, body):
        self.send_response(200)
        self.send_header("ETag", "t")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture
def store(monkeypatch):
    with ThreadingHTTPServer(("127.0.0.1", 0), Store) as server:
        server.writes, server.has_first, server.may_go_on = [], threading.Event(), threading.Event()
        threading.Thread(target=server.serve_forever).start()
        lab.use_store(monkeypatch, server)
        yield server
        server.may_go_on.set()
        server.shutdown()


@pytest.mark.xfail(strict=True, raises=Replaced)
def test_the_last_request_of_a_cancelled_export_replaces_no_later_one(store):
    export = "COPY (SELECT '{}') TO 's3://lake/report'".format
    with lab.System(workers=2, file_locations="s3://lake") as system, ThreadPoolExecutor() as pool:
        client = system.connect()
        first = pool.submit(lab.outcome, client, export("old"))
        assert store.has_first.wait(60)
        client.cancel()
        assert first.result() == "57014"
        assert lab.outcome(client, export("new")) == "COPY 1"
        store.may_go_on.set()
        lab.wait_until(lambda: b"old\n" in store.writes, 60, "the store goes on")
        if store.writes[-1] != b"new\n":
            raise Replaced
