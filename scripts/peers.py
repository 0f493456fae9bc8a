"""Understudy, DuckDB and ClickHouse behind one interface, for the scripts that compare them."""

import argparse
import contextlib
import csv
import io
import json
import math
import os
import shutil
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from decimal import Decimal, InvalidOperation
from pathlib import Path
from typing import Any

import chdb.session
import duckdb
import psycopg

Rows = list[tuple[Any, ...]]


@dataclass(frozen=True)
class Table:
    """Its rows are the Parquet files in the folder of its name."""

    name: str
    columns: str
    key: str
    order: str | None = None
    distribution: str | None = None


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
        self.run("SET forbid_result_reuse = on")

    def close(self) -> None:
        self.command("down")

    def load(self, files: Path, tables: list[Table]) -> None:
        # A small worker would write smaller segments than one that holds as much in earnest.
        self.close()
        self.open("1GiB")
        for it in tables:
            self.run(
                f"""CREATE TABLE {it.name} ({it.columns}, PRIMARY KEY ({it.key}))
                DISTRIBUTED BY ({it.distribution or it.key}) ORDER BY ({it.order or it.key})"""
            )
            self.run(f"COPY {it.name} FROM '{files}/{it.name}/*' (FORMAT parquet)")
        # Compaction follows a load.
        while True:
            used = processor_seconds(self)
            time.sleep(3)
            if processor_seconds(self) - used < 0.3:
                break
        self.close()
        self.open()

    def run(self, query: str) -> Rows:
        cursor = self.connection.execute(query)
        return list(cursor.fetchall()) if cursor.description else []


class DuckDB:
    def __init__(self, folder: Path, options: argparse.Namespace) -> None:
        self.folder, self.memory, self.processes = folder, options.duckdb_memory, [os.getpid()]

    def open(self, memory: str | None = None) -> None:
        self.folder.mkdir(exist_ok=True)
        config: dict[str, Any] = {
            "threads": cores(),
            "memory_limit": memory or self.memory,
            "default_null_order": "nulls_last_on_asc_first_on_desc",
            "integer_division": True,
        }
        self.connection = duckdb.connect(self.folder / "duck", config=config)

    def close(self) -> None:
        self.connection.close()

    def load(self, files: Path, tables: list[Table]) -> None:
        self.close()
        self.open("2GiB")
        for it in tables:
            self.run(f"CREATE TABLE {it.name} AS FROM '{files}/{it.name}/*.parquet'")
        self.close()
        self.open()

    def run(self, query: str) -> Rows:
        return list(self.connection.execute(query).fetchall())


class ClickHouse:
    def __init__(self, folder: Path, _: argparse.Namespace) -> None:
        self.folder, self.processes = folder, [os.getpid()]

    def open(self) -> None:
        self.session = chdb.session.Session(str(self.folder))
        self.run(
            f"""SET max_threads = {cores()}, use_query_condition_cache = 0, join_use_nulls = 1,
            group_by_use_nulls = 1, union_default_mode = 'DISTINCT',
            prefer_column_name_to_alias = 1,
            intersect_default_mode = 'DISTINCT', except_default_mode = 'DISTINCT',
            joined_subquery_requires_alias = 0, schema_inference_make_columns_nullable = 'auto'"""
        )

    def close(self) -> None:
        self.session.close()

    def load(self, files: Path, tables: list[Table]) -> None:
        for it in tables:
            rows = f"file('{files}/{it.name}/*.parquet')"
            # A column that may be null is slower there, so only those that are say so.
            names = [name for name, *_ in self.run(f"DESCRIBE {rows}")]
            counts = ", ".join(f"countIf(isNull({name}))" for name in names)
            (null_counts,) = self.run(f"SELECT {counts} FROM {rows}")
            columns = ", ".join(
                name if int(nulls) else f"assumeNotNull({name}) AS {name}"
                for name, nulls in zip(names, null_counts, strict=True)
            )
            self.run(
                f"""CREATE TABLE {it.name} ENGINE = MergeTree ORDER BY ({it.order or it.key})
                SETTINGS old_parts_lifetime = 0, allow_nullable_key = 1
                AS SELECT {columns} FROM {rows}"""
            )
            self.run(f"OPTIMIZE TABLE {it.name} FINAL")

    def run(self, query: str) -> Rows:
        text = io.StringIO(self.session.query(query, "CSV").bytes().decode())
        return [tuple(None if it == "\\N" else it for it in row) for row in csv.reader(text)]


System = Understudy | DuckDB | ClickHouse


@dataclass
class Timings:
    """The runs of one query on one system."""

    waits: list[float] = field(default_factory=list)
    processor_times: list[float] = field(default_factory=list)

    def run(self, system: System, query: str) -> Rows:
        used, began = processor_seconds(system), time.monotonic()
        rows = system.run(query)
        self.waits.append(time.monotonic() - began)
        self.processor_times.append(processor_seconds(system) - used)
        return rows

    def medians(self) -> list[float]:
        """Of its waits and of its processor times, in milliseconds."""
        return [1000 * statistics.median(of) for of in (self.waits, self.processor_times)]


def cores() -> int:
    return len(os.sched_getaffinity(0))


def processor_seconds(system: System) -> float:
    # This is the number that `clock_getcpuclockid` gives on Linux.
    return sum(time.clock_gettime(~process << 3 | 2) for process in system.processes)


def files_of(system: System) -> list[Path]:
    return [path for path in system.folder.rglob("*") if path.is_file()]


def is_same_value(expected: Any, found: Any) -> bool:
    if expected is None or found is None:
        return expected is found
    try:
        numbers = Decimal(str(expected)), Decimal(str(found))
    except InvalidOperation:
        return str(expected) == str(found)
    # DuckDB divides and averages in floating point, where PostgreSQL is exact.
    if isinstance(expected, float):
        return math.isclose(*numbers, rel_tol=1e-7, abs_tol=1e-9)
    return numbers[0] == numbers[1]


def difference(expected: Rows, found: Rows) -> str | None:
    if len(expected) != len(found):
        return f"{len(found)} rows instead of {len(expected)}"
    for left, right in zip(expected, found, strict=True):
        if len(left) != len(right) or not all(map(is_same_value, left, right)):
            return f"{right} instead of {left}"
    return None


def print_heading(title: str, systems: list[System]) -> None:
    names = " | ".join(type(system).__name__ for system in systems)
    print(f"\n| {title}: ms (processor ms) | {names} | ratio |")
    print("| --- " * (len(systems) + 2) + "|")


def print_row(name: str, timings: list[Timings]) -> list[float]:
    """Gives the ratios of the first system's wait and processor time to the least of the others."""
    medians = [own.medians() if own.waits else None for own in timings]
    ratios = [ours / min(peers) for ours, *peers in zip(*filter(None, medians), strict=True)]
    cells = " | ".join(f"{own[0]:.1f} ({own[1]:.0f})" if own else "" for own in medians)
    print(f"| {name} | {cells} | {ratios[0]:.2f} ({ratios[1]:.2f}) |", flush=True)
    return ratios


def argument_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("program")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--workers", default="4")
    parser.add_argument("--worker-memory", default="2GiB")
    parser.add_argument("--duckdb-memory", default="8GiB")
    parser.add_argument("--port", default="5539")
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--dir", type=Path, help="keep the data here, and use what is there")
    return parser


@contextlib.contextmanager
def loaded(
    options: argparse.Namespace, generate: Callable[[Path, argparse.Namespace], list[Table]]
) -> Iterator[list[System]]:
    """The three systems, each with the tables whose files `generate` writes."""
    with tempfile.TemporaryDirectory() as temporary, contextlib.ExitStack() as cleanup:
        folder = (options.dir or Path(temporary)).resolve()
        files = folder / "files"
        files.mkdir(parents=True, exist_ok=True)
        cleanup.callback(shutil.rmtree, files)
        systems: list[System] = []
        tables: list[Table] = []
        for kind in (Understudy, DuckDB, ClickHouse):
            system = kind(folder / kind.__name__.lower(), options)
            is_loaded = system.folder.exists()
            system.open()
            cleanup.callback(system.close)
            systems.append(system)
            if not is_loaded:
                tables = tables or generate(files, options)
                system.load(files, tables)
            stored = sum(path.stat().st_size for path in files_of(system))
            print(f"{kind.__name__} stores {stored >> 20} MiB, in all its copies.", flush=True)
        yield systems


def write_rows(source: duckdb.DuckDBPyConnection, query: str, folder: Path) -> None:
    folder.mkdir()
    source.sql(query).write_parquet(str(folder / "rows.parquet"), compression="zstd")
