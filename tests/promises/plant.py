#!/usr/bin/env python3
"""Shows that the checker can fail: plants one error at a time in a record, and expects each to be
found. The tables below name the scenarios whose records it needs. It says which of those it was not
given, and then ends with 2.

plant.py RECORD..."""

import copy
import sys
from collections import Counter
from pathlib import Path

import judge
from labels import relabelling
from promises import PROMISES


def middle(txns, *kinds, having=lambda t: True):
    found = [t for t in txns if t.kind in kinds and t.outcome == "ok" and having(t)]
    return found[len(found) // 2]


def final(txns):
    return middle(txns, "final")


def delay(t, txns):
    """Makes a read stale, by saying that it was sent after the last of the others had ended."""
    t.t0 = t.t1 = t.t_commit = final(txns).t0 - 0.001


def delay_a_small_read(txns):
    """A read is stale only if its table changed afterwards, and these change seldom."""
    last = final(txns).ops
    delay(middle(txns, "read", having=lambda t: any(op not in last for op in t.ops)), txns)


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


def show_before_sync(txns):
    """The read that its own client made between the answers and the Sync sees the pair."""
    w = middle(txns, "sync")
    reads = [t for t in txns if t.client.startswith(w.client + "/") and w.t0 < t.t0 < w.t_commit]
    reads[0].facts.setdefault("saw", []).extend(w.facts["added"])


def misanswer(t, rows):
    t.claims[0][1] = rows


def is_recent_snapshot(t):
    return "answers" in t.facts and t.t0 - t.facts["as of"] < 1


def asked_again(txns):
    """The reads of the first time that was asked about twice, and that has a sale of each till."""
    times = [t.facts["as of"] for t in txns if t.kind == "as of" and has_sales(t)]
    at = next(at for at, count in Counter(times).items() if count > 1)
    return [t for t in txns if t.facts.get("as of") == at and has_sales(t)]


def has_sales(t):
    return t.outcome == "ok" and all(n for _, n in t.facts["snapshot"])


def move_a_time(txns):
    asked_again(txns)[-1].facts["snapshot"][0][1] += 1


def lose_a_member(txns):
    final(txns).facts["saw"].remove(middle(txns, "read").facts["saw"][0])


def lose_a_tag(txns):
    middle(txns, "pipeline").facts["answers"].pop(1)


def keep_old_labels(txns):
    """The answer is taken for one that came after the next change, which moved a product."""

    def precedes_a_move(t):
        return relabelling(t.facts["snapshot"][0][1] + 1)[0] == "move"

    for snapshot, *_ in middle(txns, "read", having=precedes_a_move).facts["answers"]:
        snapshot[0][1] += 1


def shift_a_restore(seconds, kind="backup"):
    def plant(txns):
        facts = middle(txns, kind).facts
        facts["between"] = [time + seconds for time in facts["between"]]

    return plant


def shift_a_time(seconds):
    """Every read of one time agrees, but they show another."""

    def plant(txns):
        for t in asked_again(txns):
            t.facts["as of"] += seconds

    return plant


def a_summary(txns):
    return middle(txns, "read", having=lambda t: t.facts["summary"] and has_sales(t))


def keep_a_summary(txns):
    """A read that follows later rebuilds still finds the rows of an early one."""
    reads = [t for t in txns if t.facts.get("summary") == "jobs_view"]
    reads[len(reads) // 2].facts["snapshot"] = reads[0].facts["snapshot"]


def tear_a_summary(txns):
    """It has one till at a later snapshot than the others."""
    a_summary(txns).facts["snapshot"][0] = final(txns).facts["snapshot"][0]


def miscount_a_tally(kind):
    """A view still has a row that has been deleted."""

    def answers(t):
        return [got for anomaly, got, _ in t.claims if anomaly == "view-wrong"]

    def plant(txns):
        answers(middle(txns, kind, having=answers))[0][0][1] += 1

    return plant


def keep_a_tally(txns):
    delay(middle(txns, "read"), txns)


def lose_the_moves(txns):
    final(txns).facts["saw"] = [(k, 0) for k, _ in final(txns).facts["saw"]]


def refuse_the_first(kind, error):
    return lambda txns: alter(next(t for t in txns if t.kind == kind), error=error)


def alter(t, **fields):
    vars(t).update(fields)


# These spoil the record of `requests`.
REQUEST_PLANTS = [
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
    ("P26", "small", "a stale small table", delay_a_small_read),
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
        lambda txns: alter(
            next(t for t in txns if t.kind == "read"), outcome="fail", error="58000"
        ),
    ),
    ("P12", "sync", "a row shows before Sync", show_before_sync),
    ("P12", "sync", "a synced pair is lost", lambda txns: final(txns).facts["saw"].pop()),
    (
        "P6",
        "nulls",
        "a redone fill lacks rows",
        lambda txns: misanswer(final(txns), [[1, 9, 9, 0]]),
    ),
    ("P23", "family", "a batch leaves an orphan", lambda txns: misanswer(final(txns), [[1]])),
]
PLANTS = [("requests", *plant) for plant in REQUEST_PLANTS] + [
    ("saturated", "P47", "crowd", "a query is refused", refuse_the_first("join", "53000")),
    ("saturated", "P47", "bank", "a transfer is lost", lose_a_transfer),
    ("upgrade", "P79", "append", "an append is lost", lose_an_append),
    ("upgrade", "P79", "bank", "history is lost", refuse_the_first("as of", "72000")),
    (
        "upgrade",
        "P80",
        "sequence",
        "the backup lacks its rows",
        lambda txns: middle(txns, "backup").facts["saw"].clear(),
    ),
    ("past", "P81", "past", "a time's rows change", move_a_time),
    ("past", "P82", "past", "a time lacks a commit", shift_a_time(1)),
    ("past", "P82", "past", "a time has a later commit", shift_a_time(-1)),
    ("racks", "P84", "probe", "a read is refused", refuse_the_first("read", "58000")),
    ("summaries", "P86", "summaries", "a summary stays stale", keep_a_summary),
    ("summaries", "P86", "summaries", "a summary is torn", tear_a_summary),
    ("summaries", "P87", "summaries", "a rebuild gets 40001", refuse_the_first("rebuild", "40001")),
    ("summaries", "P87", "summaries", "a sale gets 40001", refuse_the_first("sale", "40001")),
    ("tallies", "P110", "tallies", "a view has a deleted row", miscount_a_tally("read")),
    ("tallies", "P110", "tallies", "a view lacks one's own write", miscount_a_tally("sale")),
    ("tallies", "P110", "tallies", "a view is stale", keep_a_tally),
    ("tallies", "P111", "tallies", "a sale gets 40001", refuse_the_first("sale", "40001")),
    ("series", "P112", "append", "a restore lacks a commit", shift_a_restore(5)),
    ("series", "P112", "append", "a restore has a later commit", shift_a_restore(-5)),
    ("pipelines", "P361", "pipelines", "a basket is lost", lose_a_member),
    ("pipelines", "P361", "pipelines", "a tag is missing", lose_a_tag),
    ("labels", "P364", "labels", "a report has old labels", keep_old_labels),
    ("procedures", "P371", "procedures", "a step is lost", lose_a_member),
    ("following", "P381", "pipelines", "a backup lacks commits", shift_a_restore(5, "followed")),
    ("following", "P381", "append", "a backup has later ones", shift_a_restore(-5, "followed")),
    ("healed", "P93", "probe", "a read is refused", refuse_the_first("read", "58000")),
    ("half-healed", "P95", "append", "an append is lost", lose_an_append),
    ("beyond-memory", "P96", "hoard", "a join does not spill", refuse_the_first("join", "53200")),
    ("beyond-memory", "P96", "hoard", "the moves are lost", lose_the_moves),
]

# These spoil the events of a scenario. A name stands for a claim, which is then answered wrongly.
EVENT_PLANTS = [
    ("P10", "past-budget", "a commit is on one disk", "one-disk"),
    ("P11", "two-workers", "`status` does not say so", "one-disk-unsaid"),
    ("P55", "foreign", "a foreign directory is used", "foreign-directory-used"),
    ("P64", "replace", "the old machine is heeded", "old-machine-heeded"),
    ("P67", "salvage", "it does not wait for --yes", "salvaged-unasked"),
    ("P67", "salvage", "it hides what it loses", lambda event: event.pop("given_up", None)),
    (
        "P67",
        "salvage",
        "it loses older commits",
        lambda event: event.update(since=event.get("until")),
    ),
    ("P67", "salvage", "it loses others' commits", lambda event: event.get("given_up", []).clear()),
    ("P71", "secure", "a stranger is admitted", "stranger-admitted"),
    ("P73", "secure", "a file holds a password", "password-shown"),
    ("P79", "upgrade", "the clusters change", "upgrade-regroups"),
    ("P84", "racks", "a rack has both copies", "rack-shared"),
    ("P93", "healed", "a machine has both copies", "machine-shared"),
    ("P94", "healed-and-back", "an old process stays", "former-seat-stays"),
]


def is_caught(promise_id, what, clean, spoiled):
    promise = next(promise for promise in PROMISES if promise.id == promise_id)
    before, after = (
        Counter(v.anomaly for v in it.violations() if promise.is_broken_by(it.scenario, v))
        for it in (clean, spoiled)
    )
    caught = sorted(after - before)
    print(f"{promise_id:4} {what:28} {'caught as ' + ', '.join(caught) if caught else 'MISSED'}")
    return bool(caught)


def two_copies(record, workload):
    part = copy.copy(record)
    part.txns = {workload: record.txns[workload]}
    return copy.deepcopy(part), copy.deepcopy(part)


def main(folders):
    records, results = {it.scenario: it for it in map(judge.Record, folders)}, []
    missing = ({it[0] for it in PLANTS} | {it[1] for it in EVENT_PLANTS}) - set(records)
    for scenario, promise_id, workload, what, plant in PLANTS:
        if scenario in missing:
            continue
        clean, spoiled = two_copies(records[scenario], workload)
        plant(spoiled.txns[workload])
        results.append(is_caught(promise_id, what, clean, spoiled))
    for promise_id, scenario, what, plant in EVENT_PLANTS:
        if scenario in missing:
            continue
        clean, spoiled = two_copies(records[scenario], "probe")
        for event in spoiled.events:
            if callable(plant):
                plant(event)
            elif event.get("claim") == plant:
                event["got"] = not event["got"]
        results.append(is_caught(promise_id, what, clean, spoiled))
    if missing:
        print(f"There is no record of {', '.join(sorted(missing))}.")
    return 1 if not all(results) else 2 if missing else 0


if __name__ == "__main__":
    sys.exit(main(map(Path, sys.argv[1:])))
