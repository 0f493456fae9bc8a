"""save.py PROGRAM FOLDER [PORT]: saves a system that PROGRAM wrote, for later releases to open.

The system is killed under load, with a transaction open, an advisory lock held and one worker long
dead. So it has checkpoints, commits that are only in the logs, and missed-change records on third
workers. FOLDER gets its directory, a backup of it, and the answers that it gave to `questions.sql`.
"""

import json
import os
import signal
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
from pathlib import Path

HERE = Path(__file__).parent
PROGRAM, FOLDER = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve()
PORT = sys.argv[3] if len(sys.argv) > 3 else "5439"
URL = f"postgresql://understudy@127.0.0.1:{PORT}/understudy"
PSQL = ["psql", "-XqAt", "-F", " ", "-P", "null=NULL", "-v", "ON_ERROR_STOP=1", URL]
# A worker writes checkpoints once its log has this many files, and each start adds one.
STARTS_FOR_A_CHECKPOINT = 26
WRITERS = 4


def sql(text):
    return subprocess.check_output(PSQL, input=text, text=True).splitlines()


def session():
    pipe = subprocess.PIPE
    return subprocess.Popen(PSQL, stdin=pipe, stdout=pipe, stderr=subprocess.DEVNULL, text=True)


def ask(client, text):
    """Whether the statements were acknowledged."""
    client.stdin.write(f"{text}; SELECT 1;\n")
    client.stdin.flush()
    return bool(client.stdout.readline())


def transfer_until_killed(writer, acknowledged):
    """Each writer has accounts of its own, so only the kill makes it fail."""
    client = session()
    for number in range(writer, 1 << 30, WRITERS):
        payer, payee = number % 40, (number + 3 * WRITERS) % 40
        if not ask(
            client,
            f"BEGIN; UPDATE account SET balance = balance - 1 WHERE id = {payer};"
            f"UPDATE account SET balance = balance + 1 WHERE id = {payee};"
            f"INSERT INTO transfer VALUES ({number}, {payer}, {payee}); COMMIT",
        ):
            return
        acknowledged[writer] += 1


def wait_until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.05)


def fill_and_kill(system, run):
    def up():
        retention = "history_retention=24d"
        run("up", "--detach", "--no-restart", "--workers=4", "--port", PORT, "--set", retention)

    def pids():
        return {node["name"]: node["pid"] for node in json.loads(run("status", "--json"))["nodes"]}

    up()
    sql((HERE / "contents.sql").read_text())
    time.sleep(1)
    moment = sql("SELECT now()")[0]
    time.sleep(1)
    sql("UPDATE stock SET on_hand = on_hand - 1 WHERE sku = 1; DELETE FROM stock WHERE sku > 150")
    sql("DELETE FROM sale WHERE price = 9")
    # These are enough entries for the council to take a snapshot.
    sql("UPDATE stock SET on_hand = on_hand + 1 WHERE sku = 2;" * 1200)
    for _ in range(STARTS_FOR_A_CHECKPOINT):
        run("down")
        up()
    wait_until(lambda: len(list(system.glob("worker-*/checkpoints/*"))) >= 24)

    os.kill(pids()["worker-1"], signal.SIGKILL)
    sql("CREATE TABLE late AS SELECT n FROM generate_series(1, 40000) n")
    wait_until(lambda: any(system.glob("worker-*/third*/*snapshot*")))
    sql("UPDATE heap SET n = 9 WHERE n = 4; UPDATE stock SET on_hand = 5 WHERE sku < 30")
    run("backup", "--to", FOLDER / "backup")
    ticket = int(sql("SELECT nextval('ticket')")[0])
    questions = (HERE / "questions.sql").read_text().replace("MOMENT", moment).splitlines()
    answers = [(question, sql(question)) for question in questions]

    unfinished = session()
    assert ask(unfinished, "DO 'BEGIN PERFORM pg_advisory_lock(12); END'")
    assert ask(unfinished, "BEGIN; DELETE FROM stock WHERE sku > 50; INSERT INTO heap TABLE late")
    acknowledged, living = [0] * WRITERS, [pid for pid in pids().values() if pid]
    writers = [
        threading.Thread(target=transfer_until_killed, args=(writer, acknowledged))
        for writer in range(WRITERS)
    ]
    for writer in writers:
        writer.start()
    wait_until(lambda: min(acknowledged) >= 100)
    for how in (signal.SIGSTOP, signal.SIGKILL):
        for pid in living:
            os.kill(pid, how)
    for writer in writers:
        writer.join()
    unfinished.kill()
    return {"answers": answers, "ticket": ticket, "acknowledged": acknowledged}


def without_owner(member):
    return member.replace(uid=0, gid=0, uname="", gname="", deep=False)


def main():
    FOLDER.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory() as work:
        system = Path(work)

        def run(command, *arguments):
            return subprocess.check_output([PROGRAM, command, "--dir", system, *arguments])

        try:
            expected = fill_and_kill(system, run)
        finally:
            run("down")
        (FOLDER / "expected.json").write_text(json.dumps(expected, indent=1) + "\n")
        with tarfile.open(FOLDER / "system.tar.xz", "w:xz") as archive:
            for path in sorted(system.iterdir()):
                if path.name not in ("logs", "run"):
                    archive.add(path, path.name, filter=without_owner)


main()
