"""make_awkward.py PROGRAM PORT: makes `awkward`, with PROGRAM built from `c70c74a5`.

That backup holds what `e762e96` accepted and later releases refuse or read otherwise. It is not
from `e762e96` itself: the later program is given stand-ins, and its manifest is then edited into
what the earlier one would have written. No test runs this file.
"""

import base64
import hashlib
import json
import subprocess
import sys
import tempfile
from pathlib import Path

STATEMENTS = """
CREATE USER ann;
CREATE TABLE staff (id int PRIMARY KEY, gone int, name text);
INSERT INTO staff VALUES (1, 0, 'eve');
CREATE VIEW card AS SELECT to_json(staff)::text AS j FROM staff;
CREATE VIEW cards AS SELECT json_agg(s.*)::text AS j FROM card JOIN ONLY public.staff s ON true;
CREATE VIEW grouped AS SELECT to_json(s)::text AS j FROM staff s GROUP BY s.id;
CREATE VIEW joined AS SELECT to_json(s)::text AS j
    FROM (VALUES (1), (2)) v (id) LEFT JOIN staff s ON s.id = v.id;
CREATE VIEW sampled AS SELECT to_json(s)::text AS j FROM staff s TABLESAMPLE BERNOULLI (100);
CREATE TABLE note (a int);
INSERT INTO note VALUES (NULL);
CREATE VIEW keyless AS SELECT to_json(note)::text AS j FROM card LEFT JOIN note ON true;
CREATE FUNCTION noted() RETURNS text AS 'SELECT to_json(note)::text FROM note' LANGUAGE sql;
CREATE VIEW calling AS SELECT noted();
ALTER TABLE note ADD b int;
CREATE TABLE shelf (a int);
INSERT INTO shelf VALUES (1);
CREATE VIEW aliased AS SELECT to_json(s)::text AS j FROM shelf s (b);
CREATE VIEW plain AS SELECT name AS staff FROM staff GROUP BY id ORDER BY staff;
CREATE MATERIALIZED VIEW kept AS SELECT to_json(staff)::text AS j FROM staff;
ALTER TABLE staff ADD salary int DEFAULT 90000;
ALTER TABLE staff DROP gone;
ALTER TABLE staff RENAME name TO called;
GRANT SELECT ON card, cards, grouped, plain, kept TO ann;

CREATE TABLE bill (
    sent date,
    due date DEFAULT current_date + 3030 CONSTRAINT soon CHECK (due <= sent + 3030)
);
CREATE VIEW due AS SELECT sent + 3030 AS due FROM bill;
CREATE FUNCTION due_on(sent date) RETURNS date RETURN sent + 3030;
CREATE VIEW alike AS SELECT called FROM staff WHERE called ILIKE 's';

CREATE TABLE reading (a float8[]);
CREATE INDEX one_each ON reading (a);
INSERT INTO reading VALUES ('{0}'), ('{-0}');
"""
# A text keeps its length, and an index's kind follows its name.
EDITS = {b"3030": b"'30'", b"\x08one_each\x00": b"\x08one_each\x01"}


def postcard(value):
    if isinstance(value, int):
        rest = value >> 7
        return bytes([value & 127 | 128]) + postcard(rest) if rest else bytes([value])
    if isinstance(value, str):
        return postcard(len(value.encode())) + value.encode()
    if isinstance(value, list):
        return postcard(len(value)) + b"".join(map(postcard, value))
    return b"".join(map(postcard, value.values() if isinstance(value, dict) else value))


def as_of_format_5(key, text, tables):
    entry = base64.b64decode(text)
    if key.startswith("relation/"):
        for old, new in EDITS.items():
            entry = entry.replace(old, new)
        # The entry of a table ended before `added_with`, which is empty here.
        if any(postcard(("public", name, 0)) in entry[:40] for name in tables):
            entry = entry[:-1]
    return key, base64.b64encode(entry).decode()


def main(program, port):
    folder = Path(__file__).resolve().parent / "awkward"
    with tempfile.TemporaryDirectory() as directory:

        def run(command, *options):
            subprocess.run([program, command, "--dir", directory, *options], check=True)

        run("up", "--workers", "2", "--port", port, "--detach")
        try:
            url = f"postgresql://understudy@127.0.0.1:{port}/understudy"
            psql = ["psql", "-q", "-v", "ON_ERROR_STOP=1", url]
            subprocess.run(psql, input=STATEMENTS, text=True, check=True)
            run("backup", "--to", folder)
        finally:
            run("down")
    sealed = json.loads((folder / "manifest.json").read_text())
    backup = sealed["backup"]
    tables = [table["name"] for table in backup["tables"]]
    backup["catalog"] = [as_of_format_5(key, text, tables) for key, text in backup["catalog"]]
    for table in backup["tables"]:
        table["files"] = [tuple(file) for file in table["files"]]
    sealed["checksum"] = hashlib.sha256(postcard(backup)).hexdigest()
    (folder / "manifest.json").write_text(json.dumps(sealed, indent=2))


if __name__ == "__main__":
    main(*sys.argv[1:])
