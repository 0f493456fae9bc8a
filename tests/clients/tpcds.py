"""The 99 TPC-DS queries, as written, with DuckDB's answers as the reference.

DuckDB's extension supplies the data and the texts. `load` generates the data into a DuckDB file and copies
it to the server; `check` may then be run any number of times, with nodes failing in between.
"""

import argparse
import importlib.resources
import math
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import psycopg

CONNECTIONS = 4
# Customers' names are among these because query 84 gives them to `concat`, which would keep their padding.
UNPADDED = ("_desc", "_city", "_county", "_country", "_street_name", "_store_name", "_first_name", "_last_name")
# Every other table's key is its first column.
FACT_KEYS = {
    "catalog_returns": "cr_item_sk, cr_order_number",
    "catalog_sales": "cs_item_sk, cs_order_number",
    "inventory": "inv_date_sk, inv_item_sk, inv_warehouse_sk",
    "store_returns": "sr_item_sk, sr_ticket_number",
    "store_sales": "ss_item_sk, ss_ticket_number",
    "web_returns": "wr_item_sk, wr_order_number",
    "web_sales": "ws_item_sk, ws_order_number",
}


def open_reference(path):
    reference = duckdb.connect(path, config={"threads": CONNECTIONS})
    package = importlib.resources.files("duckdb_extension_tpcds")
    reference.execute(f"LOAD '{next(package.rglob('*.duckdb_extension'))}'")
    # Where DuckDB's habits are not PostgreSQL's.
    reference.execute("SET GLOBAL default_null_order = 'nulls_last_on_asc_first_on_desc'")
    reference.execute("SET GLOBAL integer_division = true")
    return reference


def declaration(source, table):
    """DuckDB's tables have no keys and only unsized text. Keys and padded text lead to other plans."""

    def column(name, kind, *_):
        if kind != "VARCHAR":
            return f"{name} {kind}"
        (longest,) = source.execute(f"SELECT coalesce(max(length({name})), 1) FROM {table}").fetchone()
        return f"{name} {'varchar' if name.endswith(UNPADDED) else 'char'}({longest + 2})"

    columns = source.execute(f"DESCRIBE {table}").fetchall()
    key = FACT_KEYS.get(table, columns[0][0])
    return ", ".join(column(*described) for described in columns) + f", PRIMARY KEY ({key})"


def load(reference, options):
    reference.execute(f"CALL dsdgen(sf = {options.scale_factor})")

    def copy(table):
        source = reference.cursor()
        columns = declaration(source, table)
        with tempfile.NamedTemporaryFile() as file, psycopg.connect(options.url, autocommit=True) as server:
            source.execute(f"COPY {table} TO '{file.name}' (FORMAT csv, HEADER false, USE_TMP_FILE false)")
            server.execute(f"CREATE TABLE {table} ({columns})")
            with server.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv)") as sink:
                while chunk := file.read(1 << 20):
                    sink.write(chunk)
            server.execute(f"ANALYZE {table}")

    with ThreadPoolExecutor(CONNECTIONS) as pool:
        list(pool.map(copy, [table for table, in reference.execute("SHOW TABLES").fetchall()]))


def same_value(expected, found):
    # DuckDB divides and averages in floating point, where PostgreSQL is exact.
    if isinstance(expected, float) and found is not None:
        return math.isclose(expected, found, rel_tol=1e-9, abs_tol=1e-12)
    if isinstance(expected, str) and found is not None:
        return expected.rstrip(" ") == found.rstrip(" ")
    return expected == found


def difference(expected, found):
    if len(expected) != len(found):
        return f"{len(found)} rows instead of {len(expected)}"
    for number, (left, right) in enumerate(zip(expected, found), 1):
        if len(left) != len(right) or not all(map(same_value, left, right)):
            return f"row {number} is {right} instead of {left}"
    return None


def check(reference, options):
    def run(query):
        number, text = query
        expected = reference.cursor().execute(text).fetchall()
        start = time.monotonic()
        try:
            with psycopg.connect(options.url, autocommit=True) as server:
                server.execute("SET statement_timeout = '3min'")
                complaint = difference(expected, server.execute(text).fetchall())
        except psycopg.Error as error:
            complaint = f"{error.sqlstate}: {error}"
        return f"{number:2} {time.monotonic() - start:6.2f} s {len(expected):5} rows", complaint

    queries = reference.execute("SELECT query_nr, query FROM tpcds_queries()").fetchall()
    chosen = [query for query in queries if not options.only or query[0] in options.only]
    failures = 0
    with ThreadPoolExecutor(CONNECTIONS) as pool:
        for summary, complaint in pool.map(run, chosen):
            print(summary, complaint or "right", flush=True)
            failures += complaint is not None
    if failures:
        sys.exit(f"{failures} of {len(chosen)} queries failed")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=["load", "check"])
    parser.add_argument("file", help="the DuckDB database")
    parser.add_argument("url")
    parser.add_argument("--scale-factor", type=float, default=0.1)
    parser.add_argument("--only", type=int, nargs="+", help="the numbers of the queries to check")
    options = parser.parse_args()
    {"load": load, "check": check}[options.step](open_reference(options.file), options)
