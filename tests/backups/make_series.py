"""Makes `series`: two incremental backups of format 9, and a time between them.

Usage: make_series.py PROGRAM PORT, with PROGRAM built from `1edc6bb1`. No test runs this file.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import psycopg

SERIES = Path(__file__).resolve().parent / "series"
BEFORE = [
    "CREATE SEQUENCE ticket",
    "CREATE TABLE t (id int PRIMARY KEY, n int DEFAULT nextval('ticket'))",
    "INSERT INTO t VALUES (1, NULL)",
    "CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM t",
]
AFTER = [
    "ALTER TABLE t ADD COLUMN later serial",
    "DROP SEQUENCE ticket CASCADE",
    "CREATE VIEW shown AS SELECT later FROM t",
    "CREATE POLICY late ON t USING (later > 1)",
    "CREATE ROLE ann",
    "GRANT SELECT (later) ON t TO ann",
    "INSERT INTO t VALUES (2)",
    "REFRESH MATERIALIZED VIEW total",
]

with tempfile.TemporaryDirectory() as directory:

    def run(verb, *options):
        return subprocess.check_output([sys.argv[1], verb, "--dir", directory, *options])

    run("up", "--workers", "2", "--port", sys.argv[2], "--detach")
    try:
        url = f"postgresql://understudy@127.0.0.1:{sys.argv[2]}/understudy"
        with psycopg.connect(url, autocommit=True) as connection:
            for statement in BEFORE:
                connection.execute(statement)
            run("backup", "--to", SERIES, "--incremental")
            [(time,)] = connection.execute("SELECT clock_timestamp()::text")
            for statement in AFTER:
                connection.execute(statement)
            run("backup", "--to", SERIES, "--incremental")
            (SERIES / "time").write_text(time)
    finally:
        run("down")
for receipt in SERIES.glob("files/*/*.json"):
    receipt.unlink()
