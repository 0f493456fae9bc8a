"""The record, and a client that writes to it everything that it sends and gets back.

A record is a folder of files with one JSON object on each line: a file of transactions for each
workload, and `events.jsonl` for the faults. Times are seconds since 1970, on the one clock that all
processes share."""

import contextlib
import dataclasses
import decimal
import gzip
import json
import logging
import os
import socket
import threading
import time
import traceback

import psycopg
import wire

now = time.time
PATIENCE = 75  # Seconds after which a statement counts as hung.
IN_DOUBT = {"40003", "broken", "hang"}  # Any other error means that the transaction did not happen.
MOST_ROWS_RECORDED = 300

logging.getLogger("psycopg").setLevel(logging.ERROR)  # It warns of each pipeline that is cut.


@dataclasses.dataclass(eq=False)
class Txn:
    kind: str
    client: str
    gateway: int
    t0: float
    t1: float = None
    t_commit: float = None  # When the client asked to commit, if it did.
    outcome: str = "fail"  # Or "ok", or "unknown".
    error: str = None  # A SQLSTATE, or "broken", "hang" or "no-connection".
    message: str = ""
    allowed: list = ()  # Errors that it may get with no fault at all.
    statements: list = dataclasses.field(
        default_factory=list
    )  # [start, end, text, parameters, answer]
    ops: list = dataclasses.field(
        default_factory=list
    )  # ["a", key, element] or ["r", key, elements]
    claims: list = dataclasses.field(default_factory=list)  # [anomaly, what it got, what is right]
    facts: dict = dataclasses.field(default_factory=dict)  # For its workload's checker.

    def __str__(self):
        return f"{self.client}:{self.kind}@{self.t0:.3f}({self.error or self.outcome})"

    def expect(self, anomaly, got, right):
        self.claims.append([anomaly, got, right])


def plain(value):
    return float(value) if isinstance(value, decimal.Decimal) else str(value)


class Writer:
    def __init__(self, path):
        self.file, self.lock = gzip.open(path, "at", compresslevel=1), threading.Lock()

    def write(self, txn):
        line = json.dumps(vars(txn), default=plain) + "\n"
        with self.lock:
            self.file.write(line)

    def close(self):
        self.file.close()


class Kept(list):
    """Stands in for a `Writer` while another process has the workload's file open."""

    write = list.append


def read_transactions(path):
    with gzip.open(path, "rt") as lines:
        return [Txn(**json.loads(line)) for line in lines]


class Client:
    """One session at one gateway. By `style`, it writes its values into the text, binds them, or
    prepares."""

    STYLES = "text", "bound", "prepared"
    everybody = []

    def __init__(self, writer, urls, name, gateway, style="bound", user="understudy"):
        self.writer, self.urls, self.name, self.gateway = writer, urls, name, gateway
        self.style, self.user = style, user
        self.connection = self.socket = self.t = None
        self.deadline, self.hung, self.peers, self.memory = float("inf"), False, {}, {}
        if not Client.everybody:
            threading.Thread(target=Client._end_hangs, daemon=True).start()
        Client.everybody.append(self)

    @staticmethod
    def _end_hangs():
        while True:
            time.sleep(0.5)
            for client in list(Client.everybody):
                if now() > client.deadline:
                    client.hung = True
                    client.cut()

    def at(self, gateway, user="understudy"):
        """A second session of the same client."""
        if (gateway, user) not in self.peers:
            name = f"{self.name}/{gateway}"
            self.peers[gateway, user] = Client(
                self.writer, self.urls, name, gateway, self.style, user
            )
        return self.peers[gateway, user]

    def cut(self):
        with contextlib.suppress(OSError, AttributeError):
            self.socket.shutdown(socket.SHUT_RDWR)

    def cancel(self):
        with contextlib.suppress(psycopg.Error, AttributeError):
            self.connection.cancel_safe(timeout=2)

    def close(self):
        if self.connection:
            self.connection.close()
            self.socket.close()
        self.connection = self.socket = None

    def _connect(self):
        self.connection = psycopg.connect(
            self.urls[self.gateway],
            user=self.user,
            autocommit=True,
            connect_timeout=PATIENCE,
            keepalives_idle=1,
            keepalives_interval=1,
            keepalives_count=4,
            prepare_threshold=0 if self.style == "prepared" else None,
            cursor_factory=psycopg.ClientCursor if self.style == "text" else psycopg.Cursor,
        )
        self.socket, self.last_heard = socket.socket(fileno=os.dup(self.connection.fileno())), now()
        self.prepared = {}
        self.connection.add_notice_handler(
            lambda notice: self.notices.append((now(), notice.message_primary))
        )

    @contextlib.contextmanager
    def _recording(self, text, parameters):
        line = [now(), None, text[:600], parameters, None]
        self.t.statements.append(line)
        self.deadline = now() + PATIENCE
        try:
            yield line
            self.last_heard = now()
        finally:
            line[1], self.deadline = now(), float("inf")

    def _send(self, text, parameters=()):
        with self._recording(text, parameters) as line:
            cursor = self.connection.execute(
                text, parameters or None, prepare=None if parameters else False
            )
            is_pending = self.connection.pgconn.pipeline_status  # Fetching sends Flush.
            rows = cursor.fetchall() if is_pending or cursor.description else None
            self.tag, self.count = cursor.statusmessage, cursor.rowcount
            line[4] = self.tag if rows is None or len(rows) > MOST_ROWS_RECORDED else rows
            return rows

    def _begin(self):
        if not self.connection:
            self._connect()
        if self.connection.pgconn.pipeline_status:
            return
        if self.end is None:
            self.t.t_commit = now()
        elif not self.t.statements:
            self._send("BEGIN")

    def sql(self, text, *parameters):
        self._begin()
        return self._send(text, parameters)

    def change(self, rows, text, *parameters):
        answer = self.sql(text, *parameters)
        self.t.expect("wrong-row-count", self.count, rows)
        return answer

    def change_together(self, *changes):
        """Sends BEGIN, the changes and COMMIT with one Sync. Each is a text and its parameters, and
        must change one row. The transaction must have no `end` of its own."""
        self._begin()
        texts, parameters = zip(*changes, strict=True)
        with self._recording("; ".join(texts), parameters) as line:
            with self.connection.pipeline():
                self.connection.execute("BEGIN")
                cursors = [self.connection.execute(*change) for change in changes]
                cursors.append(self.connection.execute("COMMIT"))
            line[4] = self.tag = cursors.pop().statusmessage
        self.t.expect("wrong-command-tag", self.tag, "COMMIT")
        self.t.expect("wrong-row-count", [it.rowcount for it in cursors], [1] * len(changes))

    def send_ahead(self, way, statements, answers):
        """Sends them all, in one of `wire.WAYS`, before it reads an answer. `answers` gets each
        one's tag and rows, up to the first error. The transaction must have no `end` of its own."""
        self._begin()
        texts, parameters = zip(*statements, strict=True)
        with self._recording("; ".join(texts), parameters) as line:
            line[4], prepared = answers, self.prepared if self.style == "prepared" else None
            wire.exchange(self.connection.pgconn, way, statements, answers, prepared)

    def copy(self, text, lines):
        self._begin()
        with (
            self._recording(text, [len(lines), *lines[:2]]) as line,
            self.connection.cursor() as cursor,
        ):
            with cursor.copy(text) as stream:
                stream.write("".join(lines))
            line[4] = self.tag = f"COPY {cursor.rowcount}"
        self.t.expect("wrong-row-count", self.tag, f"COPY {len(lines)}")

    @contextlib.contextmanager
    def until_sync(self):
        """The body's statements, which must return rows, are answered before one Sync ends them."""
        if not self.connection:
            self._connect()
        with self.connection.pipeline() as pipeline:
            yield
            self.t.t_commit = now()
            with self._recording("Sync", ()):
                pipeline.sync()

    @contextlib.contextmanager
    def txn(self, kind, end="COMMIT", allowed=()):
        """Runs the body between BEGIN and `self.end`, or as one statement if that is None. An error
        from the database ends the body, and is recorded instead of raised."""
        t = self.t = Txn(kind, self.name, self.gateway, now(), allowed=allowed)
        self.end, self.hung, self.notices = end, False, []
        try:
            yield t
            if self.end:
                t.t_commit = now() if self.end == "COMMIT" else None
                self._send(self.end)
                t.expect("wrong-command-tag", self.tag, self.end)
            t.t1, t.outcome = now(), "ok" if t.t_commit else "fail"
        except psycopg.Error as error:
            t.t1, t.message = now(), str(error)[:400]
            self._fail(t, error)
        except (ValueError, IndexError, TypeError):
            t.t1, t.outcome = now(), "unknown" if t.t_commit else "fail"
            t.expect(
                "missing-or-extra-rows",
                traceback.format_exc()[-300:],
                "an answer of the right shape",
            )
            self.close()
        self.writer.write(t)

    def _fail(self, t, error):
        lost = not self.connection or self.connection.closed or not error.sqlstate
        t.error = (
            "hang"
            if self.hung
            else "no-connection"
            if not self.connection
            else "broken"
            if lost
            else error.sqlstate
        )
        if t.error == "broken":
            t.facts["last heard"] = self.last_heard
        if t.t_commit and t.error in IN_DOUBT:
            t.outcome = "unknown"
        try:
            if (
                not lost
                and self.connection.info.transaction_status != psycopg.pq.TransactionStatus.IDLE
            ):
                self._send("ROLLBACK")
        except psycopg.Error:
            lost, t.error = True, "hang" if self.hung else t.error
        if lost:
            self.close()

    def must(self, text, *parameters):
        for _ in range(20):
            with self.txn("setup", end=None, allowed=["40001"]) as t:
                rows = self.sql(text, *parameters)
            if t.error != "40001":
                break
        assert t.outcome == "ok", f"{text[:80]}: {t.error} {t.message}"
        return rows

    def create_user(self, name):
        """It has this client's password, if there is one."""
        password = psycopg.conninfo.conninfo_to_dict(self.urls[0]).get("password")
        self.must(f"CREATE USER {name}" + f" PASSWORD '{password}'" * bool(password))
