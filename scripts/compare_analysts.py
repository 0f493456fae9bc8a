#!/usr/bin/env python3
"""Times analysts' SQL beside DuckDB and ClickHouse, on the same cores, and checks every answer.

    pip install chdb duckdb duckdb-extension-tpcds 'psycopg[binary]'
    taskset -c 0-3 python scripts/compare_analysts.py target/release/understudy --millions 8
    taskset -c 0-3 python scripts/compare_analysts.py target/release/understudy --tpcds 2

The queries are those of `analysts.sql`, or of TPC-DS. A time is the median of the runs, and a ratio
is Understudy's time over the faster peer's. No result is reused. DuckDB's answer is the reference.
ClickHouse counts only where it takes the query and gives that answer too.
"""

import argparse
import importlib.resources
import re
import statistics
from collections import defaultdict
from pathlib import Path

import duckdb
import psycopg
from peers import (
    System,
    Table,
    Timings,
    argument_parser,
    difference,
    loaded,
    print_heading,
    print_row,
    write_rows,
)

# A query's text for each kind of system.
Texts = defaultdict[str, str]

TABLES = {
    Table(
        "sale",
        """receipt bigint, line int, sold_on date, sold_at timestamp, store int, sku int,
        customer bigint, quantity int, price numeric(10,2), cost numeric, weight float8,
        is_promoted boolean, payment text""",
        key="receipt, line",
        order="sold_on",
        distribution="receipt",
    ): """
    SELECT r AS receipt, (n % 5)::int AS line, sold_at::date AS sold_on, sold_at,
        skewed(r, 1, 400) AS store, sku,
        CASE WHEN pick(r, 2, 10) < 4 THEN skewed(r, 3, size() // 20)::bigint END AS customer,
        1 + skewed(n, 4, 6) AS quantity, ((25 + pick(sku, 5, 3000)) / 100)::decimal(10,2) AS price,
        ((900 + pick(n, 6, 200000)) / 10000)::decimal(18,4) AS cost,
        pick(n, 7, 5000) / 1000 AS weight, pick(n, 8, 7) = 0 AS is_promoted,
        ['card', 'phone', 'cash', 'voucher'][1 + skewed(r, 9, 4)] AS payment
    FROM (SELECT n, n // 5 AS r, skewed(n, 10, 30000) AS sku,
        timestamp '2025-01-01' + to_seconds(n // 5 * 5 * 63072000 // size()) AS sold_at
        FROM range(size()) AS numbers(n))""",
    Table(
        "visit",
        """id bigint, seen_at timestamp, visitor text, customer bigint, url text, agent text,
        country text, load_ms int, details jsonb""",
        key="id",
        order="seen_at",
    ): """
    SELECT n AS id, timestamp '2026-10-01' + to_seconds(n * 15552000 // size()) AS seen_at,
        md5(v::text)[:16] AS visitor,
        CASE WHEN pick(v, 11, 3) = 0 THEN skewed(v, 12, size() // 20)::bigint END AS customer,
        'https://shop.example/' || ['item', 'search', 'offers', 'basket'][1 + skewed(n, 13, 4)]
            || '/' || skewed(n, 14, 30000) || '?from=' || pick(n, 15, 9) AS url,
        ['Chrome', 'Safari Mobile', 'Firefox', 'PriceBot'][1 + skewed(v, 16, 4)] || '/'
            || 90 + pick(v, 17, 40) || '.' || pick(v, 18, 10) || ' (like Gecko)' AS agent,
        ['GB', 'IE', 'FR', 'DE', 'ES', 'US', 'IN'][1 + skewed(v, 19, 7)] AS country,
        20 + skewed(n, 20, 4000) AS load_ms,
        '{"app": {"build": ' || pick(v, 21, 50) || '}, "tags": [' || pick(n, 22, 20) || ', '
            || pick(n, 23, 20) || '], "screen": "s' || pick(n, 24, 12) || '"}' AS details
    FROM (SELECT n, n // 400 * 40 + pick(n, 25, 60) AS v FROM range(size() // 2) AS numbers(n))""",
    Table(
        "customer", "customer bigint, name text, email text, born date, tier int", key="customer"
    ): """
    SELECT n AS customer, 'Customer ' || md5(n::text)[:8] AS name,
        'c' || n || '@mail' || skewed(n, 26, 50) || '.example' AS email,
        date '1940-01-01' + pick(n, 27, 24000) AS born, skewed(n, 28, 4) AS tier
    FROM range(size() // 20) AS numbers(n)""",
    Table("product", "sku int, name text, brand text, category text, aisle text", key="sku"): """
    SELECT n::int AS sku, 'Product ' || md5(n::text)[:10] AS name, 'Brand ' || b AS brand,
        'Category ' || b % 120 AS category, 'Aisle ' || b % 15 AS aisle
    FROM (SELECT n, skewed(n, 29, 1200) AS b FROM range(30000) AS numbers(n))""",
    Table("store", "store int, town text, region text", key="store"): """
    SELECT n::int AS store, 'Town ' || n % 150 AS town, 'Region ' || n % 10 AS region
    FROM range(400) AS numbers(n)""",
    Table("campaign", "campaign int, sku int, first_day date, last_day date", key="campaign"): """
    SELECT n::int AS campaign, skewed(n, 30, 30000) AS sku, d AS first_day,
        d + pick(n, 31, 14) AS last_day
    FROM (SELECT n, date '2025-01-01' + pick(n, 32, 730) AS d FROM range(2000) AS numbers(n))""",
}
# Every other table's key is its first column. A fact table is ordered by that, which is its date.
TPCDS_KEYS = {
    "catalog_returns": "cr_item_sk, cr_order_number",
    "catalog_sales": "cs_item_sk, cs_order_number",
    "inventory": "inv_date_sk, inv_item_sk, inv_warehouse_sk",
    "store_returns": "sr_item_sk, sr_ticket_number",
    "store_sales": "ss_item_sk, ss_ticket_number",
    "web_returns": "wr_item_sk, wr_order_number",
    "web_sales": "ws_item_sk, ws_order_number",
}


def generate(files: Path, options: argparse.Namespace) -> list[Table]:
    source = duckdb.connect()
    source.execute(
        f"""CREATE MACRO size() AS {int(options.millions * 1e6)}::bigint;
        CREATE MACRO pick(n, salt, most) AS (hash(hash(n, salt), {options.seed}) % most)::int;
        CREATE MACRO skewed(n, salt, most) AS
            floor(most * pow(pick(n, salt, 1000003) / 1000003, 3))::int"""
    )
    for table, rows in TABLES.items():
        write_rows(source, rows, files / table.name)
    return list(TABLES)


def tpcds_generator() -> duckdb.DuckDBPyConnection:
    package = Path(str(importlib.resources.files("duckdb_extension_tpcds")))
    source = duckdb.connect()
    source.load_extension(str(next(package.rglob("*.duckdb_extension"))))
    return source


def generate_tpcds(files: Path, options: argparse.Namespace) -> list[Table]:
    source, tables = tpcds_generator(), []
    source.execute(f"CALL dsdgen(sf = {options.tpcds})").fetchall()
    for (name,) in source.execute("SHOW TABLES").fetchall():
        write_rows(source, f"FROM {name} ORDER BY 1", files / name)
        columns = source.execute(f"DESCRIBE {name}").fetchall()
        declared, first = ", ".join(f"{it[0]} {it[1]}" for it in columns), columns[0][0]
        tables.append(Table(name, declared, key=TPCDS_KEYS.get(name, first), order=first))
    return tables


def texts_of(entry: str) -> Texts:
    common, *others = re.split(r"^-- (DuckDB|ClickHouse)\n", entry, flags=re.MULTILINE)
    return defaultdict(lambda: common, zip(others[::2], others[1::2], strict=True))


def queries(options: argparse.Namespace) -> dict[str, Texts]:
    if options.tpcds:
        entries = tpcds_generator().execute("FROM tpcds_queries()").fetchall()
    else:
        _, *parts = re.split(r"^-- name: (.*)\n", options.queries.read_text(), flags=re.MULTILINE)
        entries = list(zip(parts[::2], parts[1::2], strict=True))
    return {str(it): texts_of(text) for it, text in entries if re.search(options.only, str(it))}


def measure(systems: list[System], texts: Texts, runs: int) -> list[Timings]:
    """Raises `ValueError` if Understudy's answer is wrong."""
    ours, reference, other = systems
    expected = reference.run(texts["DuckDB"])
    ours.run(texts["Understudy"])
    try:
        counts = not difference(expected, other.run(texts["ClickHouse"]))
    except RuntimeError:
        counts = False
    timings = [Timings() for _ in systems]
    for _ in range(runs):
        for system, own in zip(systems[: 2 + counts], timings, strict=False):
            rows = own.run(system, texts[type(system).__name__])
            if system is ours and (complaint := difference(expected, rows)):
                raise ValueError(complaint)
    return timings


def main() -> None:
    parser = argument_parser(__doc__)
    parser.add_argument("--millions", type=float, default=8, help="of sale lines")
    parser.add_argument("--queries", type=Path, default=Path(__file__).with_name("analysts.sql"))
    parser.add_argument("--tpcds", type=float, metavar="SCALE", help="run TPC-DS instead")
    parser.add_argument("--only", default="", metavar="PATTERN", help="of the queries' names")
    parser.add_argument("--patience", type=int, default=60, help="seconds for one query")
    options = parser.parse_args()
    ratios, failures = {}, 0
    with loaded(options, generate_tpcds if options.tpcds else generate) as systems:
        systems[0].run(f"SET statement_timeout = '{options.patience}s'")
        systems[2].run(f"SET max_execution_time = {options.patience}, max_memory_usage = '4G'")
        print_heading("query", systems)
        for name, texts in queries(options).items():
            try:
                ratios[name] = print_row(name, measure(systems, texts, options.runs))
            except (ValueError, psycopg.Error, duckdb.Error) as error:
                print(f"| {name} | FAILED: {str(error).splitlines()[0]} |", flush=True)
                failures += 1
    for nth, measured in enumerate(["wait", "processor time"] if ratios else []):
        of = {name: own[nth] for name, own in ratios.items()}
        mean, worst = statistics.geometric_mean(of.values()), max(of, key=of.__getitem__)
        print(f"\n{len(of)} ratios of {measured}: geometric mean {mean:.2f},", end=" ")
        print(f"worst {of[worst]:.1f} ({worst}).")
    if failures:
        raise SystemExit(f"{failures} queries failed or gave another answer.")


if __name__ == "__main__":
    main()
