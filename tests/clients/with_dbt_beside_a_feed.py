"""dbt rebuilds a mart with eight threads, while tills feed its source and dashboards read it.

The arguments are a superuser's URL, the number of runs, and the value of sources_as_of_start.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import psycopg

URL, RUNS, SETTING = sys.argv[1], int(sys.argv[2]), sys.argv[3]
TABLES = 12

PROJECT = """
name: mart
profile: grocery
flags: {send_anonymous_usage_stats: false}
models:
  +post-hook: "INSERT INTO public.audit VALUES ('{{ this.name }}')"
"""
SUMS = "SELECT store, sum(amount) AS sold, (SELECT sum(amount) FROM public.sale) AS total \
FROM public.sale GROUP BY 1"


def model(kind, query, more=""):
    return "{{ " + f"config(materialized='{kind}'{more})" + " }} " + query


MODELS = {
    f"t{n}": model("table", SUMS, ", indexes=[{'columns': ['store']}]") for n in range(TABLES)
}
for n in range(TABLES // 2):
    pair = ["{{ " + f"ref('t{it}')" + " }}" for it in (2 * n, 2 * n + 1)]
    MODELS[f"v{n}"] = model("view", f"SELECT a.* FROM {pair[0]} a JOIN {pair[1]} b USING (store)")
for strategy in ("merge", "delete+insert"):
    options = f", unique_key='store', incremental_strategy='{strategy}'"
    MODELS[f"by_{strategy[:5]}"] = model("incremental", SUMS, options)
MODELS["stored"] = model("materialized_view", SUMS)
READ = ["t0", "t5", "t11", "by_merge", "by_delet", "stored"]

is_over = Event()


def repeat(statements):
    """Gives the longest time that one took. A dashboard's parts must add up to its total."""
    longest = 0.0
    with psycopg.connect(URL, autocommit=True) as session:
        while not is_over.wait(0.01):
            for statement in statements:
                began = time.monotonic()
                answer = session.execute(statement)
                assert not answer.description or answer.fetchall() == [(True,)], statement
                longest = max(longest, time.monotonic() - began)
    return longest


with (
    psycopg.connect(URL, autocommit=True) as connection,
    tempfile.TemporaryDirectory() as scratch,
    ThreadPoolExecutor() as others,
):
    connection.execute(
        """CREATE TABLE sale AS SELECT n % 50 AS store, 1 AS amount
            FROM generate_series(1, 200000) n;
        CREATE TABLE audit (model text);
        CREATE USER dbt; CREATE SCHEMA mart AUTHORIZATION dbt;
        GRANT SELECT ON sale TO dbt; GRANT INSERT ON audit TO dbt"""
    )
    if SETTING == "on":
        connection.execute("ALTER ROLE dbt SET sources_as_of_start = on")
    info = connection.info
    os.environ.update(PGHOST=info.host, PGPORT=str(info.port), PGUSER="dbt", PGDATABASE=info.dbname)
    project = Path(scratch)
    shutil.copy(Path(__file__).parent / "dbt" / "profiles.yml", project)
    (project / "dbt_project.yml").write_text(PROJECT)
    (project / "models").mkdir()
    for name, text in MODELS.items():
        (project / "models" / f"{name}.sql").write_text(text)

    def failures():
        dbt = [Path(sys.executable).with_name("dbt"), "--quiet", "run", "--threads", "8"]
        subprocess.run(dbt, cwd=project, check=False)
        results = json.loads((project / "target" / "run_results.json").read_text())["results"]
        assert len(results) == len(MODELS)
        return sum(result["status"] != "success" for result in results)

    assert failures() == 0
    feed = others.submit(repeat, ["INSERT INTO sale VALUES (1, 1)"])
    checks = [f"SELECT sum(sold) = max(total) FROM mart.{name}" for name in READ]
    dashboards = [others.submit(repeat, checks) for _ in range(2)]
    try:
        failed = [failures() for _ in range(RUNS)]
    finally:
        is_over.set()
    print(f"of {len(MODELS)} models, these many failed in each run: {failed}")
    print(f"the longest sale took {feed.result():.2f} s")
    print(f"the longest dashboard took {max(it.result() for it in dashboards):.2f} s")
    assert not any(failed)
    assert connection.execute("SELECT count(*) FROM audit").fetchall() == [
        ((RUNS + 1) * len(MODELS),)
    ]
