"""psycopg 3 against the database at the URL given. It passes on PostgreSQL too."""

import datetime
import sys
import threading
from decimal import Decimal

import psycopg
from psycopg import errors
from psycopg.types import TypeInfo

URL = sys.argv[1]
ROW = (
    1, 2**40, 1.5, Decimal("12345.67"), "crème fraîche", True,
    datetime.date(2026, 12, 31), datetime.datetime(2026, 12, 31, 23, 59, 58, 123456),
)


def refused(connection, error, sql, parameters=None):
    try:
        connection.execute(sql, parameters)
    except error:
        return
    raise AssertionError(f"no {error.__name__} from {sql}")


def one(connection, sql):
    return connection.execute(sql).fetchone()[0]


with psycopg.connect(URL, autocommit=True) as connection:
    connection.execute(
        """CREATE TABLE item (id int PRIMARY KEY, big bigint, weight double precision, price numeric(12,2),
           name text NOT NULL DEFAULT 'unnamed', fresh boolean, sold date, seen timestamp)"""
    )

    # Every type, both ways, as text and as binary.
    for marker, binary in (("%t", False), ("%b", True)):
        cursor = connection.cursor(binary=binary)
        cursor.execute(f"INSERT INTO item VALUES ({', '.join([marker] * 8)}) RETURNING *", ROW)
        assert cursor.fetchall() == [ROW]
        assert cursor.execute(f"SELECT * FROM item WHERE id = {marker}", [1]).fetchall() == [ROW]
        assert cursor.execute("DELETE FROM item").rowcount == 1

    # Pipelined, and prepared after the fifth use.
    connection.cursor().executemany("INSERT INTO item (id, big) VALUES (%s, %s)", [(n, n) for n in range(100)])
    assert one(connection, "SELECT sum(big) FROM item") == Decimal(4950)

    refused(connection, errors.UniqueViolation, "INSERT INTO item (id) VALUES (100), (7)")
    refused(connection, errors.NotNullViolation, "UPDATE item SET name = NULL WHERE id > %s", [98])
    refused(connection, errors.NumericValueOutOfRange, "UPDATE item SET big = big * 100000000000000000")
    refused(connection, errors.InvalidTextRepresentation, "INSERT INTO item (id) VALUES ('seven')")
    refused(connection, errors.SyntaxError, "SELEC 1")
    refused(connection, errors.UndefinedTable, "SELECT * FROM nowhere")
    assert connection.execute("SELECT count(*), sum(big) FROM item").fetchone() == (100, 4950)

    # A transaction sees its own changes, and nobody else does.
    with psycopg.connect(URL) as writer:
        writer.execute("UPDATE item SET big = 0")
        assert one(writer, "SELECT sum(big) FROM item") == 0
        assert one(connection, "SELECT sum(big) FROM item") == 4950
        refused(writer, errors.DivisionByZero, "SELECT 1 / big FROM item")
        refused(writer, errors.InFailedSqlTransaction, "SELECT 1")
        writer.rollback()
    assert one(connection, "SELECT sum(big) FROM item") == 4950

    cursor = connection.cursor()
    with cursor.copy("COPY item (id, name) FROM STDIN") as copy:
        for n in range(100, 20_000):
            copy.write_row((n, f"tab\tand line\n{n}"))
    with cursor.copy("COPY (SELECT id, name FROM item WHERE id >= 100 ORDER BY id) TO STDOUT (FORMAT binary)") as copy:
        copy.set_types(["int4", "text"])
        assert list(copy.rows()) == [(n, f"tab\tand line\n{n}") for n in range(100, 20_000)]
    try:
        with cursor.copy("COPY item (id) FROM STDIN") as copy:
            copy.write("20000\n20001\nthree\n")
        raise AssertionError("a malformed line was accepted")
    except errors.InvalidTextRepresentation as error:
        assert "line 3" in str(error), error
    assert one(connection, "SELECT count(*) FROM item") == 20_000

    threading.Timer(1, connection.cancel).start()
    refused(connection, errors.QueryCanceled, "SELECT sum((a.id + b.id + c.id) % 7) FROM item a, item b, item c")
    assert one(connection, "SELECT 1") == 1

    # A named cursor is declared in SQL and then described as a portal.
    with connection.transaction(), connection.cursor(name="items") as cursor:
        cursor.execute("SELECT id, name FROM item WHERE id >= %s ORDER BY id", [100])
        assert [column.name for column in cursor.description] == ["id", "name"]
        assert [id for id, _ in cursor.fetchmany(2)] == [100, 101]
        assert [id for id, _ in cursor] == list(range(102, 20_000))

    assert TypeInfo.fetch(connection, "numeric").array_oid == 1231
    assert TypeInfo.fetch(connection, "hstore") is None

with psycopg.connect(URL, autocommit=True, client_encoding="WIN1252") as windows:
    windows.execute("CREATE TABLE café (prix text, tags text[])")
    for placeholder in ("%t", "%b"):
        windows.execute(f"INSERT INTO café VALUES ({placeholder}, {placeholder})", ["2 €", ["thé", None]])
    with windows.cursor().copy("COPY café FROM STDIN") as copy:
        copy.write("2 €\t{thé,NULL}\n".encode("cp1252"))
    with windows.cursor().copy("COPY café (prix) TO STDOUT") as copy:
        assert b"".join(copy) == b"2 \x80\n" * 3
    for binary in (False, True):
        cursor = windows.execute("SELECT prix AS coût, tags, ascii(right(prix, 1)) FROM café", binary=binary)
        assert cursor.description[0].name == "coût"
        assert cursor.fetchall() == [("2 €", ["thé", None], ord("€"))] * 3
    refused(windows, errors.UntranslatableCharacter, "SELECT chr(1046)")
    assert "thé".encode("cp1252") in windows.pgconn.exec_("TABLE thé".encode("cp1252")).error_message
