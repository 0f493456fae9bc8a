#!/usr/bin/env python3
"""Measures the processor time of reports with incremental views and without them.

The system must run on this machine, and hold what `understudy bench day --summaries` loaded. Each
run of a report has another first day. It stops if the two ways give different answers."""

import argparse
import datetime
import json
import random
import subprocess
import time
from typing import Any

import psycopg

TOTALS = "count(*), sum(quantity), sum(amount) FROM sale_line"
BY_REGION = f"SELECT region, {TOTALS} JOIN store USING (store_id)"
BY_CATEGORY = f"SELECT category, {TOTALS} JOIN product USING (sku)"
SINCE = "WHERE sold_on >= '{first}' GROUP BY 1"
REPORTS = {
    "regions, today": BY_REGION + " WHERE sold_on = '{today}' GROUP BY 1",
    "regions, since a day": f"{BY_REGION} {SINCE}",
    "months, since a day": f"SELECT date_trunc('month', sold_on), {TOTALS} {SINCE}",
    "categories, since a day": f"{BY_CATEGORY} {SINCE}",
    "regions, ever": f"{BY_REGION} GROUP BY 1",
    "categories, ever": f"{BY_CATEGORY} GROUP BY 1",
    "years and regions": f"SELECT extract(year FROM sold_on), {BY_REGION[7:]} {SINCE}, 2",
    "one store's days": f"SELECT sold_on, {TOTALS} WHERE store_id = {{store}} GROUP BY 1",
}


def processor_ms(pids: list[int]) -> float:
    # Linux makes the id of a process's clock in this way.
    return 1000 * sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)


def measure(
    connection: psycopg.Connection[Any], pids: list[int], texts: list[str]
) -> tuple[float, list[list[Any]]]:
    """The mean cost of the second half of the queries, and all their answers."""
    half = len(texts) // 2
    answers = [sorted(connection.execute(text.encode())) for text in texts[:half]]
    before = processor_ms(pids)
    answers += [sorted(connection.execute(text.encode())) for text in texts[half:]]
    return (processor_ms(pids) - before) / half, answers


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("--dir", default="understudy-data")
    parser.add_argument("--url", default="postgresql://understudy@127.0.0.1:5439/understudy")
    parser.add_argument("--runs", type=int, default=20, help="measured, after as many that are not")
    parser.add_argument("--only", default="", help="the reports whose names contain this")
    parser.add_argument("--result-reuse", action="store_true", help="allow cached aggregates")
    options = parser.parse_args()
    status = subprocess.check_output([options.program, "status", "--json", "--dir", options.dir])
    pids = [node["pid"] for node in json.loads(status)["nodes"]]
    connection = psycopg.connect(options.url, autocommit=True, prepare_threshold=None)
    connection.execute(f"SET forbid_result_reuse = {not options.result_reuse}".encode())
    ((oldest, today),) = connection.execute("SELECT min(sold_on), max(sold_on) FROM sale_line")
    print(f"{'processor ms of all nodes':28}{'rows':>9}{'views':>9}{'gain':>7}")
    for name in (name for name in REPORTS if options.only in name):
        texts = [
            REPORTS[name].format(first=oldest + datetime.timedelta(n), today=today, store=n + 1)
            for n in random.choices(range(120), k=2 * options.runs)
        ]
        results = []
        for usage in "off", "on":
            connection.execute(f"SET use_incremental_views = {usage}".encode())
            results.append(measure(connection, pids, texts))
        (rows_ms, expected), (views_ms, answers) = results
        if answers != expected:
            raise SystemExit(f"{name}: the answers differ")
        print(f"{name:28}{rows_ms:9.1f}{views_ms:9.1f}{rows_ms / views_ms:7.1f}", flush=True)


if __name__ == "__main__":
    main()
