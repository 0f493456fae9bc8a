"""A client that sends the protocol's messages one by one, and shows what comes back."""

import socket
import struct
from urllib.parse import urlparse


def _text(value):
    return (value if isinstance(value, bytes) else value.encode()) + b"\0"


def message(kind, body=b""):
    return kind + struct.pack("!i", len(body) + 4) + body


def query(text):
    return message(b"Q", _text(text))


def parse(text, name="", types=()):
    return message(
        b"P", _text(name) + _text(text) + struct.pack(f"!H{len(types)}I", len(types), *types)
    )


def bind(values=(), statement="", portal="", formats=(), results=()):
    body = (
        _text(portal)
        + _text(statement)
        + struct.pack(f"!H{len(formats)}hH", len(formats), *formats, len(values))
    )
    for value in values:
        body += (
            struct.pack("!i", -1)
            if value is None
            else struct.pack("!i", len(_text(value)) - 1) + _text(value)[:-1]
        )
    return message(b"B", body + struct.pack(f"!H{len(results)}h", len(results), *results))


def describe(name="", kind=b"P"):
    return message(b"D", kind + _text(name))


def execute(portal="", rows=0):
    return message(b"E", _text(portal) + struct.pack("!i", rows))


def run(text, *values):
    """One statement of a pipeline."""
    return parse(text) + bind(values) + execute()


def copy_data(data):
    return message(b"d", data)


SYNC, FLUSH, COPY_DONE = message(b"S"), message(b"H"), message(b"c")


class Wire:
    def __init__(self, url, seconds=20, **parameters):
        url = urlparse(url)
        self.address = (url.hostname, url.port)
        self.socket = socket.create_connection(self.address, seconds)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.socket.makefile("rb")
        parameters = {"user": url.username, "database": url.path[1:]} | parameters
        pairs = b"".join(_text(name) + _text(value) for name, value in parameters.items())
        self.greeting = self.ask(message(b"", struct.pack("!i", 3 << 16) + pairs + b"\0"))

    def close(self):
        self.input.close()
        self.socket.close()

    def send(self, *messages):
        self.socket.sendall(b"".join(messages))

    def ask(self, *messages, until="Z"):
        """The answers, up to one of the kinds in `until`. Each is its kind and its gist."""
        self.send(*messages)
        answers = [self.read()]
        while answers[-1][0] not in until + "!":
            answers.append(self.read())
        return answers

    def read(self):
        try:
            head = self.input.read(5)
        except ConnectionError:
            head = b""
        if len(head) < 5:
            return "!", "connection lost"
        kind, body = chr(head[0]), self.input.read(struct.unpack("!i", head[1:])[0] - 4)
        if kind in "EN":
            self.fields = {chr(field[0]): field[1:] for field in body.split(b"\0") if field}
            return kind, self.fields["C"].decode()
        if kind == "K":
            self.key = body
        if kind == "D":
            values, at = [], 2
            while at < len(body):
                length = struct.unpack_from("!i", body, at)[0]
                values.append(None if length < 0 else body[at + 4 : at + 4 + length])
                at += 4 + max(length, 0)
            return kind, values
        if kind == "T":
            columns, rest = [], body[2:]
            while rest:
                name, rest = rest.split(b"\0", 1)
                oid, _, modifier, form = struct.unpack_from("!Ihih", rest, 6)
                columns.append((name, oid, modifier, form))
                rest = rest[18:]
            return kind, columns
        return kind, body.rstrip(b"\0").decode() if kind in "CZ" else body

    def cancel(self, address=None):
        """Returns once the server has closed the request's connection."""
        with socket.create_connection(address or self.address, 20) as other:
            other.sendall(struct.pack("!ii", 16, 80877102) + self.key)
            other.recv(1)


def only(kinds, answers):
    return [gist for kind, gist in answers if kind in kinds]


def binary_copy(numbers):
    """What `COPY .. TO (FORMAT binary)` gives for one column of integers."""
    return (
        b"PGCOPY\n\xff\r\n\0"
        + bytes(8)
        + b"".join(struct.pack("!hii", 1, 4, it) for it in numbers)
        + b"\xff\xff"
    )
