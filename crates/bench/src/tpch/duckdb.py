"""Loads the CSV files in the given directory, runs the queries in job.json, and prints what happened."""

import json
import os
import sys
import time

import duckdb

os.chdir(sys.argv[1])
with open("job.json") as file:
    job = json.load(file)
database = duckdb.connect("tpch.duckdb", config={"threads": job["threads"]})
database.execute("SET enable_progress_bar = false")
for name, columns in job["tables"]:
    database.execute(f"CREATE TABLE {name} ({columns})")
    database.execute(f"COPY {name} FROM '{name}-*.csv' (FORMAT csv, HEADER false)")
database.execute("CHECKPOINT")


def measure(query):
    rows = database.execute(query).fetchall()
    seconds = []
    for _ in range(job["runs"]):
        start = time.perf_counter()
        database.execute(query).fetchall()
        seconds.append(time.perf_counter() - start)
    return {"seconds": seconds, "answer": [["" if value is None else str(value) for value in row] for row in rows]}


print(json.dumps([measure(query) for query in job["queries"]]))
