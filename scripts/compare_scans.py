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
import os
import statistics
from pathlib import Path

import duckdb
from peers import (
    ClickHouse,
    System,
    Table,
    Timings,
    argument_parser,
    difference,
    files_of,
    loaded,
    print_heading,
    print_row,
    write_rows,
)

LINE = Table(
    "line",
    """sold_on date, store_id int, receipt_id bigint, line_no int, sku int, quantity int,
    amount decimal(12,2), customer_id bigint, payment text, note text""",
    key="receipt_id, line_no",
    order="sold_on, store_id",
    distribution="receipt_id",
)
STORE = Table("store", "store_id int, region text", key="store_id")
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


def measure(systems: list[System], query: str, runs: int, is_cold: bool) -> list[Timings]:
    timings = [Timings() for _ in systems]
    answers = [system.run(query) for system in systems]
    for _ in range(runs):
        for system, own in zip(systems, timings, strict=True):
            if is_cold:
                make_cold(system)
            answers.append(own.run(system, query))
    if not answers[0] or any(difference(answers[0], answer) for answer in answers):
        raise SystemExit(f"The answers differ for {query}: {[rows[:3] for rows in answers]}")
    return timings


def compare(systems: list[System], options: argparse.Namespace, is_cold: bool) -> None:
    print_heading("cold" if is_cold else "warm", systems)
    customer = systems[1].run("SELECT customer_id FROM line WHERE receipt_id = 12345")[0][0]
    ratios = []
    for name in options.only or QUERIES:
        timings = measure(systems, QUERIES[name].format(customer=customer), options.runs, is_cold)
        ratios.append(print_row(name, timings)[0])
    if not options.only:
        mean = statistics.geometric_mean(ratios[:FULL_SCANS])
        print(f"\nThe geometric mean of the first {FULL_SCANS} ratios is {mean:.2f}.")


def generate(files: Path, options: argparse.Namespace) -> list[Table]:
    lines = LINES.format(receipts=f"{options.millions * 125_000}::bigint", seed=options.seed)
    for table, rows in [(LINE, lines), (STORE, STORES)]:
        write_rows(duckdb.connect(), rows, files / table.name)
    return [LINE, STORE]


def main() -> None:
    parser = argument_parser(__doc__)
    parser.set_defaults(workers="2", worker_memory="256MiB", duckdb_memory="256MiB")
    parser.add_argument("--millions", type=int, default=200, help="of sale lines")
    parser.add_argument("--cold", action="store_true", help="time cold runs too")
    parser.add_argument("--only", action="append", choices=QUERIES)
    options = parser.parse_args()
    with loaded(options, generate) as systems:
        for is_cold in [False, True][: 1 + options.cold]:
            compare(systems, options, is_cold)


if __name__ == "__main__":
    main()
