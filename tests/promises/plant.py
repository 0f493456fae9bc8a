#!/usr/bin/env python3
"""Shows that the checker can fail: plants one error at a time in the record of `calm`, and expects
each to be found.

plant.py RECORD"""

import copy
import sys
from collections import Counter
from pathlib import Path

import judge
from promises import PROMISES


def middle(txns, *kinds, having=lambda t: True):
    found = [t for t in txns if t.kind in kinds and t.outcome == "ok" and having(t)]
    return found[len(found) // 2]


def final(txns):
    return middle(txns, "final")


def delay(t, txns):
    """Makes a read stale, by saying that it was sent after the last of the others had ended."""
    t.t0 = t.t1 = t.t_commit = final(txns).t0 - 0.001


def lose_an_append(txns):
    _, key, x = middle(txns, "write").ops[0]
    final(txns).ops = [
        (op, k, v.replace(f" {x}", "") if k == key else v) for op, k, v in final(txns).ops
    ]


def lose_a_transfer(txns):
    last = max((t for t in txns if t.kind == "transfer" and t.outcome == "ok"), key=lambda t: t.t1)
    txns.append(ghost := copy.deepcopy(last))
    ghost.facts["transfer"][1] += 1


def add_to_a_sum(txns):
    rows = [row for *_, rows in middle(txns, "read").facts["answers"] for row in rows]
    max(rows, key=lambda row: row[0] != "tills")[2] += 0.25


def make_write_skew(txns):
    """Two transactions each append to one new list, having read the other's as empty."""
    for mine, theirs in ("x", "y"), ("y", "x"):
        txns.append(t := copy.deepcopy(middle(txns, "write")))
        t.ops = [("r", theirs, ""), ("a", mine, "planted")]
        final(txns).ops.append(("r", mine, "planted"))


def repeat_a_number(txns):
    middle(txns, "nextval").facts["numbers"].append(1)


def is_recent_snapshot(t):
    return "answers" in t.facts and t.t0 - t.facts["as of"] < 1


def alter(t, **fields):
    vars(t).update(fields)


PLANTS = [
    ("P1", "append", "an append is lost", lose_an_append),
    ("P1", "bank", "a transfer is lost", lose_a_transfer),
    ("P1", "sequence", "an inserted row is lost", lambda txns: final(txns).facts["saw"].pop()),
    (
        "P5",
        "append",
        "a refused append shows",
        lambda txns: alter(middle(txns, "write"), outcome="fail"),
    ),
    (
        "P5",
        "load",
        "a refused load shows",
        lambda txns: alter(
            next(t for t in txns if t.facts.get("added") == final(txns).facts["saw"][:1]),
            outcome="fail",
        ),
    ),
    ("P13", "append", "write skew", make_write_skew),
    ("P16", "bank", "a stale snapshot", lambda txns: delay(middle(txns, "read"), txns)),
    ("P16", "batch", "a stale scan", lambda txns: delay(middle(txns, "scan"), txns)),
    (
        "P16",
        "probe",
        "a stale row",
        lambda txns: (
            middle(txns, "read", having=lambda t: t.facts["saw"][0][1])
            .facts["saw"][0]
            .__setitem__(1, 0)
        ),
    ),
    ("P26", "small", "a stale small table", lambda txns: delay(middle(txns, "read"), txns)),
    ("P18", "bank", "a wrong sum", add_to_a_sum),
    (
        "P29",
        "bank",
        "AS OF shows a later commit",
        lambda txns: middle(txns, "as of", having=is_recent_snapshot).facts.update(
            {"as of": txns[0].t0}
        ),
    ),
    ("P28", "sequence", "a number is given twice", repeat_a_number),
    (
        "P21",
        "batch",
        "a reader gets 40001",
        lambda txns: alter(middle(txns, "scan"), outcome="fail", error="40001"),
    ),
    (
        "P35",
        "probe",
        "a needless refusal",
        lambda txns: alter(middle(txns, "read"), outcome="fail", error="58000"),
    ),
]


def main(folder):
    record, missed = judge.Record(folder), 0
    clean = record.txns
    for promise_id, workload, what, plant in PLANTS:
        promise, verdicts = next(promise for promise in PROMISES if promise.id == promise_id), []
        for spoil in (lambda txns: None), plant:
            record.txns = {workload: copy.deepcopy(clean[workload])}
            spoil(record.txns[workload])
            verdicts.append(
                Counter(
                    v.anomaly
                    for v in record.violations()
                    if promise.is_broken_by(record.scenario, v)
                )
            )
        caught = verdicts[1] - verdicts[0]
        missed += not caught
        print(
            f"{promise_id:4} {what:28} "
            f"{'caught as ' + ', '.join(sorted(caught)) if caught else 'MISSED'}"
        )
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
