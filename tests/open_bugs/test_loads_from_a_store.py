"""A load takes the files that it should, whatever else the store has."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import unquote

import lab
import psycopg
import pytest

ROWS = "stock/day=1/part-0.csv"
OBJECTS = {ROWS: b"1\n"}


class Store(BaseHTTPRequestHandler):
    """Allows only the requests for one partition."""

    def do_GET(self):
        path, _, prefix = unquote(self.path).partition("prefix=")
        if prefix:
            fields = "<ETag>t</ETag><Size>2</Size><LastModified>2024-01-01T00:00:00Z</LastModified>"
            keys = [key for key in OBJECTS if key.startswith(prefix)]
            entries = "".join(f"<Contents><Key>{key}</Key>{fields}</Contents>" for key in keys)
            body = f"<R>{entries}</R>".encode()
        else:
            body = OBJECTS.get(path.removeprefix("/lake/"))
        if "day=1" not in path + prefix:
            return self.send_error(403)
        if body is None:
            return self.send_error(404)
        self.send_response(206 if self.headers["Range"] else 200)
        self.send_header("ETag", "t")
        self.send_header("Content-Range", "bytes 0-1/2")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        return self.wfile.write(body if self.command == "GET" else b"")

    do_HEAD = do_GET


@pytest.fixture
def store(monkeypatch):
    with ThreadingHTTPServer(("127.0.0.1", 0), Store) as server:
        threading.Thread(target=server.serve_forever).start()
        lab.use_store(monkeypatch, server)
        yield "s3://lake/stock"
        server.shutdown()


@pytest.mark.xfail(strict=True, raises=psycopg.errors.InvalidParameterValue)
def test_an_unwanted_key_with_two_slashes_stops_no_load(store, monkeypatch):
    monkeypatch.setitem(OBJECTS, "stock/day=1/_logs//run.log", b"ok")
    with lab.System(workers=2, file_locations=store) as system, system.connect() as client:
        client.execute("CREATE TABLE t (n int)")
        client.execute(f"COPY t FROM '{store}/day=1/*.csv' (FORMAT csv)")
