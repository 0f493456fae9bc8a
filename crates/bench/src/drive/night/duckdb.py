"""Loads the CSV files in the given directory, commits the statements in job.json, and prints what happened."""

import json
import os
import sys
import time

import duckdb

os.chdir(sys.argv[1])
with open("job.json") as file:
    job = json.load(file)


def measure(path):
    database = duckdb.connect(path, config={"threads": job["threads"]})
    database.execute("SET enable_progress_bar = false")
    for name, columns in job["tables"]:
        database.execute(f"CREATE TABLE {name} ({columns})")
        database.execute(f"COPY {name} FROM '{name}-*.csv' (FORMAT csv, HEADER false)")
    database.execute("CHECKPOINT")
    # The commit is durable in the log, so it need not wait for a checkpoint too.
    database.execute("SET checkpoint_threshold = '1TB'")
    database.execute("BEGIN")
    seconds, rows = [], []
    for statement in job["statements"] + ["COMMIT"]:
        start = time.perf_counter()
        answer = database.execute(statement).fetchall()
        seconds.append(time.perf_counter() - start)
        rows.append(answer[0][0] if answer else 0)
    database.close()
    os.remove(path)
    return {"seconds": seconds, "rows": rows[:-1]}


print(json.dumps([measure(f"night-{run}.duckdb") for run in range(job["runs"])]))
