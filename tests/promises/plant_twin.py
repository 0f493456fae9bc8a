#!/usr/bin/env python3
"""Plants one error at a time in a clean record of `twin.py`. Each must be caught.

Usage: plant_twin.py RECORD
"""

import concurrent.futures
import sys
from pathlib import Path

import record
import replay

CHANGES = "INSERT INTO f", "UPDATE f", "DELETE FROM f", "MERGE"


def writes(txns, outcome):
    def changes_rows(t):
        steps = t.facts["steps"]
        return all(s[0] != "savepoint" for s in steps) and any(
            s[0] == "change" and s[1].startswith(CHANGES) and s[2] for s in steps
        )

    return [t for t in txns if (t.kind, t.outcome) == ("write", outcome) and changes_rows(t)]


def reads(txns, text):
    return [
        t for t in txns if t.kind == "read" and any(text in s[1] and s[2] for s in t.facts["steps"])
    ]


def wrong_answer(txns):
    step = next(s for s in reads(txns, "JOIN")[0].facts["steps"] if s[2])
    step[2][1] = "0" * 12


def wrong_row_count(txns):
    next(s for s in writes(txns, "ok")[0].facts["steps"] if s[0] == "change" and s[2])[2] += 1


def lost_commit(txns):
    t = writes(txns, "fail")[0]
    t.outcome, t.t_commit = "ok", t.t1


def rollback_that_stays(txns):
    writes(txns, "ok")[0].outcome = "fail"


def stale_read(txns):
    t = reads(txns, "sum(v")[0]
    t.t0 = t.t1 = txns[-1].t1


def read_of_the_future(txns):
    t = reads(txns, "sum(v")[-1]
    t.t0 = t.t1 = txns[0].t0


def nothing(txns):
    pass


def is_noticed(plant):
    txns = record.read_transactions(Path(sys.argv[1]) / "twin.jsonl.gz")
    final = [t for t in txns if t.kind == "final"][-1].facts["finals"][0]
    txns = sorted((t for t in txns if t.facts.get("owner") == 0), key=lambda t: t.t0)
    plant(txns)
    return bool(replay.check_schema(txns, final))


if __name__ == "__main__":
    plants = (
        wrong_answer,
        wrong_row_count,
        lost_commit,
        rollback_that_stays,
        stale_read,
        read_of_the_future,
        nothing,
    )
    with concurrent.futures.ProcessPoolExecutor(4) as pool:
        noticed = dict(zip(plants, pool.map(is_noticed, plants), strict=True))
    for plant, found in noticed.items():
        print(f"{plant.__name__}: {'reported' if found else 'no report'}")
    sys.exit(any(found == (plant is nothing) for plant, found in noticed.items()))
