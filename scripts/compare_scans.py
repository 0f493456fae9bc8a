#!/usr/bin/env python3
"""Times twelve scans beside DuckDB and ClickHouse, on the same cores, and checks every answer.

    pip install chdb duckdb 'psycopg[binary]'
    taskset -c 0-3 python scripts/compare_scans.py target/release/understudy --millions 200

The three systems load the same sale lines, and take turns at each query. A time is the median of
the runs, in milliseconds, and a ratio is Understudy's time over the faster peer's. No result is
reused. Before a cold run the system is restarted or its caches are dropped, and its files are
dropped from the kernel's cache, so `--dir` must then be on a real disk.
"""

import argparse
import csv
import json
import os
import shutil
import statistics
import subprocess
import tempfile
import time
from decimal import Decimal, InvalidOperation
from pathlib import Path
from typing import Any

import chdb.session
import duckdb
import psycopg

Rows = list[tuple[Any, ...]]

LINE = """sold_on date, store_id int, receipt_id bigint, line_no int, sku int, quantity int,
    amount decimal(12,2), customer_id bigint, payment text, note text"""
STORE = "store_id int, region text"
# Receipts of eight lines, in order of day and store. Low product numbers are the commonest.
LINES = """
    SELECT date '2025-01-01' + (r * 730 // {receipts})::int AS sold_on,
        (r * 730000 // {receipts} % 1000)::int AS store_id, r AS receipt_id,
        (n % 8)::int AS line_no, sku, quantity,
        (quantity * (20 + hash(sku) % 900) / 100)::decimal(12,2) AS amount,
        (hash(r, {seed}, 3) % 20000000)::bigint AS customer_id,
        ['card', 'card', 'cash', 'phone', 'voucher'][1 + (hash(r, {seed}, 4) % 5)::int] AS payment,
        ['fresh', 'frozen', 'organic', 'reduced', 'local', 'family size', 'own brand'][
            1 + (hash(n, {seed}, 5) % 7)::int] || ' item from aisle ' || hash(n, {seed}, 6) % 90
            AS note
    FROM (SELECT n, n // 8 AS r, (1 + hash(n, {seed}, 1) % 5)::int AS quantity,
            floor(50000 * pow(hash(n, {seed}, 2) % 1000003 / 1000003, 2))::int AS sku
        FROM range({receipts} * 8) AS numbers(n))"""
STORES = "SELECT n::int AS store_id, 'region ' || n % 12 AS region FROM range(1000) AS numbers(n)"
QUERIES = {
    "sum": "SELECT sum(amount) FROM line",
    "filter": "SELECT count(*), sum(amount) FROM line WHERE sku = 31337",
    "group": "SELECT store_id, sum(quantity), sum(amount) FROM line GROUP BY 1 ORDER BY 1",
    "text =": "SELECT count(*) FROM line WHERE payment = 'voucher'",
    "text LIKE": "SELECT count(*) FROM line WHERE note LIKE '%organic%aisle 7%'",
    "join": """SELECT region, sum(amount) FROM line JOIN store USING (store_id)
        GROUP BY 1 ORDER BY 1""",
    "a store's year": """SELECT count(*), sum(amount) FROM line
        WHERE store_id = 417 AND sold_on >= date '2026-01-01'""",
    "by key": "SELECT * FROM line WHERE receipt_id = 54321 AND line_no = 3",
    "by another column": """SELECT * FROM line WHERE customer_id = {customer}
        ORDER BY receipt_id, line_no""",
    "top 10": "SELECT * FROM line ORDER BY amount DESC, receipt_id, line_no LIMIT 10",
    "latest 10": "SELECT * FROM line ORDER BY sold_on DESC, receipt_id DESC, line_no LIMIT 10",
    "min, max": "SELECT min(sold_on), max(sold_on) FROM line",
}
FULL_SCANS = 6


class Understudy:
    def __init__(self, folder: Path, options: argparse.Namespace) -> None:
        self.folder, self.options = folder, options

    def command(self, name: str, *arguments: str) -> bytes:
        line = [self.options.program, name, "--dir", str(self.folder), *arguments]
        return subprocess.run(line, check=True, capture_output=True).stdout

    def open(self, memory: str | None = None) -> None:
        self.command(
            *("up", "--detach", "--port", self.options.port, "--workers", self.options.workers),
            *("--cluster-size", "2", "--set", f"file_locations={self.folder.parent}/files"),
            *("--set", f"worker_memory={memory or self.options.worker_memory}"),
        )
        status = json.loads(self.command("status", "--json"))
        self.processes = [node["pid"] for node in status["nodes"]]
        self.connection = psycopg.connect(status["sql"][0], autocommit=True)
        self.connection.execute("SET forbid_result_reuse = on")

    def close(self) -> None:
        self.command("down")

    def load(self, files: Path) -> None:
        # A small worker would write smaller segments than one that holds as much in earnest.
        self.close()
        self.open("1GiB")
        self.connection.execute(
            f"""CREATE TABLE line ({LINE}, PRIMARY KEY (receipt_id, line_no))
            DISTRIBUTED BY (receipt_id) ORDER BY (sold_on, store_id)"""
        )
        self.connection.execute(f"CREATE TABLE store ({STORE}, PRIMARY KEY (store_id))")
        for table in ["line", "store"]:
            self.connection.execute(f"COPY {table} FROM '{files}/{table}/*' (FORMAT parquet)")
        # Compaction follows a load.
        while True:
            used = processor_seconds(self.processes)
            time.sleep(3)
            if processor_seconds(self.processes) - used < 0.3:
                break
        self.close()
        self.open()

    def run(self, query: str) -> Rows:
        return list(self.connection.execute(query).fetchall())


class DuckDB:
    def __init__(self, folder: Path, _: argparse.Namespace) -> None:
        self.folder, self.processes = folder, [os.getpid()]

    def open(self) -> None:
        self.folder.mkdir(exist_ok=True)
        config: dict[str, Any] = {"threads": cores(), "memory_limit": "256MiB"}
        self.connection = duckdb.connect(self.folder / "duck", config=config)

    def close(self) -> None:
        self.connection.close()

    def load(self, files: Path) -> None:
        self.run("SET memory_limit = '1GiB'")
        for table in ["line", "store"]:
            self.run(f"CREATE TABLE {table} AS FROM '{files}/{table}/*.parquet'")
        self.close()
        self.open()

    def run(self, query: str) -> Rows:
        return list(self.connection.execute(query).fetchall())


class ClickHouse:
    def __init__(self, folder: Path, _: argparse.Namespace) -> None:
        self.folder, self.processes = folder, [os.getpid()]

    def open(self) -> None:
        self.session = chdb.session.Session(str(self.folder))
        self.run(f"SET max_threads = {cores()}, use_query_condition_cache = 0")

    def close(self) -> None:
        self.session.close()

    def load(self, files: Path) -> None:
        tables = [("line", LINE, "sold_on, store_id"), ("store", STORE, "store_id")]
        for table, columns, order in tables:
            self.run(
                f"""CREATE TABLE {table} ({columns}) ENGINE = MergeTree ORDER BY ({order})
                SETTINGS old_parts_lifetime = 0"""
            )
            self.run(f"INSERT INTO {table} SELECT * FROM file('{files}/{table}/*.parquet')")
            self.run(f"OPTIMIZE TABLE {table} FINAL")

    def run(self, query: str) -> Rows:
        lines = self.session.query(query, "CSV").bytes().decode().splitlines()
        return [tuple(row) for row in csv.reader(lines)]


System = Understudy | DuckDB | ClickHouse


def cores() -> int:
    return len(os.sched_getaffinity(0))


def processor_seconds(processes: list[int]) -> float:
    # This is the number that `clock_getcpuclockid` gives on Linux.
    return sum(time.clock_gettime(~process << 3 | 2) for process in processes)


def files_of(system: System) -> list[Path]:
    return [path for path in system.folder.rglob("*") if path.is_file()]


def make_cold(system: System) -> None:
    if isinstance(system, ClickHouse):
        system.run("SYSTEM DROP MARK CACHE")
    else:
        system.close()
        system.open()
    system.run("SELECT count(*) FROM line WHERE sold_on < date '2000-01-01'")
    for path in files_of(system):
        try:
            with path.open("rb") as file:
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        except FileNotFoundError:
            continue


def comparable(rows: Rows) -> list[list[Decimal | str]]:
    def value(of: Any) -> Decimal | str:
        try:
            return Decimal(str(of))
        except InvalidOperation:
            return str(of)

    return [[value(of) for of in row] for row in rows]


def measure(systems: list[System], query: str, runs: int, is_cold: bool) -> list[list[float]]:
    """For each system, the median of its waits and that of its processor times."""
    samples: list[list[tuple[float, float]]] = [[] for _ in systems]
    answers = [comparable(system.run(query)) for system in systems]
    for _ in range(runs):
        for system, own in zip(systems, samples, strict=True):
            if is_cold:
                make_cold(system)
            used, began = processor_seconds(system.processes), time.monotonic()
            rows = system.run(query)
            own.append((time.monotonic() - began, processor_seconds(system.processes) - used))
            answers.append(comparable(rows))
    if not answers[0] or any(answer != answers[0] for answer in answers):
        raise SystemExit(f"The answers differ for {query}: {[rows[:3] for rows in answers]}")
    return [[1000 * statistics.median(of) for of in zip(*own, strict=True)] for own in samples]


def compare(systems: list[System], options: argparse.Namespace, is_cold: bool) -> None:
    print(f"\n| {'cold' if is_cold else 'warm'}: ms (processor ms) | ", end="")
    print(" | ".join(type(system).__name__ for system in systems), "| ratio |")
    print("| --- " * (len(systems) + 2) + "|")
    customer = systems[1].run("SELECT customer_id FROM line WHERE receipt_id = 12345")[0][0]
    ratios = []
    for name in options.only or QUERIES:
        times = measure(systems, QUERIES[name].format(customer=customer), options.runs, is_cold)
        wait, used = (ours / min(peers) for ours, *peers in zip(*times, strict=True))
        ratios.append(wait)
        cells = " | ".join(f"{own[0]:.1f} ({own[1]:.0f})" for own in times)
        print(f"| {name} | {cells} | {wait:.2f} ({used:.2f}) |", flush=True)
    if not options.only:
        mean = statistics.geometric_mean(ratios[:FULL_SCANS])
        print(f"\nThe geometric mean of the first {FULL_SCANS} ratios is {mean:.2f}.")


def generate(files: Path, options: argparse.Namespace) -> None:
    lines = LINES.format(receipts=f"{options.millions * 125_000}::bigint", seed=options.seed)
    for table, rows in [("line", lines), ("store", STORES)]:
        (files / table).mkdir()
        duckdb.execute(f"COPY ({rows}) TO '{files}/{table}/rows.parquet' (COMPRESSION zstd)")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("program")
    parser.add_argument("--millions", type=int, default=200, help="of sale lines")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--workers", default="2")
    parser.add_argument("--worker-memory", default="256MiB")
    parser.add_argument("--port", default="5539")
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--cold", action="store_true", help="time cold runs too")
    parser.add_argument("--only", action="append", choices=QUERIES)
    parser.add_argument("--dir", type=Path, help="keep the data here, and use what is there")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary:
        folder = (options.dir or Path(temporary)).resolve()
        files = folder / "files"
        files.mkdir(parents=True, exist_ok=True)
        systems: list[System] = []
        try:
            for kind in (Understudy, DuckDB, ClickHouse):
                system = kind(folder / kind.__name__.lower(), options)
                is_loaded = system.folder.exists()
                system.open()
                systems.append(system)
                if not is_loaded:
                    if not (files / "line").exists():
                        generate(files, options)
                    system.load(files)
                stored = sum(path.stat().st_size for path in files_of(system))
                print(f"{kind.__name__} stores {stored >> 20} MiB, in all its copies.", flush=True)
            for is_cold in [False, True][: 1 + options.cold]:
                compare(systems, options, is_cold)
        finally:
            for system in systems:
                system.close()
            for table in ["line", "store"]:
                shutil.rmtree(files / table, ignore_errors=True)


if __name__ == "__main__":
    main()
