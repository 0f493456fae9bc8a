"""The steps of sling 1.4's incremental mode, against the database at the URL given.

It passes on PostgreSQL too. The program itself is not run, since it takes 260 MB.
"""

import sys

import psycopg

STAGED = "WITH src_table AS (SELECT id, name, version FROM item_tmp)"
MERGE = [
    f"""CREATE TEMPORARY TABLE updated AS {STAGED}, updates AS (
            UPDATE item tgt SET name = src.name, version = src.version FROM src_table src
            WHERE src.id = tgt.id RETURNING tgt.*)
        SELECT * FROM updates""",
    "CREATE UNIQUE INDEX IF NOT EXISTS updated_idx ON updated (id)",
    f"""{STAGED} INSERT INTO item SELECT * FROM src_table src
        WHERE NOT EXISTS (SELECT 1 FROM updated upd WHERE src.id = upd.id)""",
]


def replicate(source):
    """Merges the rows that are newer than any in the target, and returns all the target's."""
    with psycopg.connect(sys.argv[1], autocommit=True) as target:
        for table in ("item", "item_tmp"):
            target.execute(f"CREATE TABLE IF NOT EXISTS {table} (id int, name text, version int)")
        (newest,) = target.execute("SELECT max(version) FROM item").fetchone()
        with target.transaction(), target.cursor().copy("COPY item_tmp FROM STDIN") as copy:
            for row in source:
                if newest is None or row[2] > newest:
                    copy.write_row(row)
        with target.transaction():
            for statement in MERGE:
                target.execute(statement)
        target.execute("DROP TABLE item_tmp")
        return target.execute("SELECT * FROM item ORDER BY id").fetchall()


for rows in ([(1, "tea", 1), (2, "milk", 2)], [(1, "green tea", 3), (2, "milk", 2), (3, "jam", 3)]):
    assert replicate(rows) == rows
