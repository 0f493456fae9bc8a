"""Starts real systems for the cases in this folder, and breaks them. See README.md."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

import psycopg

BINARY = str(Path(os.environ.get("UNDERSTUDY", "target/debug/understudy")).resolve())


def free_ports(count):
    """The first of `count` consecutive ports that nothing listens on, below the kernel's own
    range."""
    while True:
        first = 10000 + int.from_bytes(os.urandom(2), "big") % 20000
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
            for port in range(first, first + count):
                stack.enter_context(socket.socket()).bind(("127.0.0.1", port))
            return first


def wait_until(condition, seconds, what):
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, f"not within {seconds} s: {what}"
        time.sleep(0.1)
    return value


def outcome(connection, statement, parameters=None, **options):
    """A statement's rows, or else its command tag, or else its SQLSTATE."""
    try:
        cursor = connection.execute(statement, parameters, **options)
        return cursor.fetchall() if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        return error.sqlstate or "connection lost"


def use_store(monkeypatch, server):
    """The systems that start from now on take this HTTP server for their object store."""
    monkeypatch.setenv("AWS_ENDPOINT", f"http://127.0.0.1:{server.server_port}")
    monkeypatch.setenv("AWS_ALLOW_HTTP", "true")
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "dummy")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "dummy")


class System:
    """One Understudy system on loopback, a process to each node. Dead nodes stay dead until
    `start`."""

    def __init__(self, workers=4, gateways=1, cluster_size=None, flags=(), **settings):
        self.dir = Path(tempfile.mkdtemp(prefix="case-"))
        settings = {"worker_memory": "512MiB", "gateway_memory": "1GiB"} | settings
        self.flags = [
            "--workers",
            workers,
            "--gateways",
            gateways,
            "--port",
            free_ports(gateways),
            *flags,
        ]
        self.flags += ["--cluster-size", cluster_size] if cluster_size else []
        for key, value in settings.items():
            self.flags += ["--set", f"{key}={value}"]

    def __enter__(self):
        try:
            self.up()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.run("down", check=False)
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)

    def run(self, verb, *arguments, check=True, timeout=180):
        """Runs one of the program's commands. Its output goes to a file, since nodes may inherit a
        pipe."""
        with tempfile.TemporaryFile("a+") as output:
            done = subprocess.run(
                [BINARY, verb, "--dir", self.dir, *map(str, arguments)],
                timeout=timeout,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
            )
            output.seek(0)
            done.stdout = output.read()
        assert not (check and done.returncode), (
            f"{verb} exited with {done.returncode}: {done.stdout[-600:]}"
        )
        return done

    def up(self):
        self.run("up", "--detach", "--no-restart", *self.flags)
        self.urls = self.status()["sql"]

    def status(self):
        return json.loads(self.run("status", "--json").stdout)

    def node(self, name):
        return next(node for node in self.status()["nodes"] if node["name"] == name)

    def signal(self, number, *names):
        nodes = self.status()["nodes"]
        for pid in [node["pid"] for node in nodes if node["name"] in names and node["pid"]]:
            os.kill(pid, number)

    def kill(self, *names):
        self.signal(signal.SIGKILL, *names)

    def pause(self, *names):
        self.signal(signal.SIGSTOP, *names)

    def resume(self, *names):
        self.signal(signal.SIGCONT, *names)

    def start(self, name, seconds=60):
        self.run("start", name)
        if seconds:
            wait_until(lambda: self.node(name)["state"] == "serving", seconds, f"{name} serves")

    def connect(self, gateway=0, **options):
        """In autocommit, and with no statement prepared unless the case asks for it."""
        return psycopg.connect(
            self.urls[gateway], **{"autocommit": True, "prepare_threshold": None} | options
        )
