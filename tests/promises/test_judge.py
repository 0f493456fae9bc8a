"""The judge passes small sound records, and catches what is planted in them."""

import dataclasses
import gzip
import json

import judge
import labels
import pytest
from promises import PROMISES, WAITS
from record import Txn

REFUSAL = (
    'cannot read both "f" and "sm" as of this time: one was being filled by a transaction that is '
    "ordered before changes to the other"
)
CUT = 'the older history of "f" has been given up: the earliest time that can be read is 1970'


def violations(folder, scenario, events, **workloads):
    events = [{"scenario": scenario, "settings": {}}, *events]
    (folder / "events.jsonl").write_text("".join(json.dumps(event) + "\n" for event in events))
    for name, txns in workloads.items():
        with gzip.open(folder / f"{name}.jsonl.gz", "wt") as file:
            file.writelines(json.dumps(dataclasses.asdict(txn)) + "\n" for txn in txns)
    return judge.Record(folder).violations()


def filling(text="INSERT INTO o1.f SELECT * FROM o1.sm", **changes):
    txn = Txn("write", "writer", 0, 10, 12, outcome="ok", statements=[[10, 11, text, [], None]])
    return dataclasses.replace(txn, **changes)


def reading(at=11, **changes):
    txn = Txn("as of", "reader", 0, 20, 21, error="72000", message=REFUSAL, facts={"as of": at})
    return dataclasses.replace(txn, **changes)


@pytest.mark.parametrize(
    ("fill", "read", "anomalies"),
    [
        (filling(), reading(), []),
        (filling(outcome="unknown"), reading(), []),
        (filling("UPDATE o1.sm SET m = f.v FROM o1.f f WHERE f.g = sm.g"), reading(), []),
        (filling(), reading(message=CUT), ["history-lost"]),
        (filling(), reading(at=8), ["history-lost"]),
        (filling(), reading(at=14), ["history-lost"]),
        (filling(outcome="fail"), reading(), ["history-lost"]),
        (filling("INSERT INTO o1.fact SELECT * FROM o1.f"), reading(), ["history-lost"]),
        (filling("INSERT INTO o1.f VALUES (1)"), reading(), ["history-lost"]),
        (filling("DELETE FROM o1.f WHERE id = 1"), reading(), ["history-lost"]),
        (filling(), reading(kind="read", facts={}), ["needless-error"]),
        (filling(), reading(error="XX000"), ["needless-error"]),
    ],
)
def test_only_two_tables_within_a_fill_of_one_may_be_refused(
    tmp_path, monkeypatch, fill, read, anomalies
):
    monkeypatch.setattr(judge, "check_answers", lambda name, txns: [])
    found = violations(tmp_path, "quiet", [], twin=[fill, read])
    assert [it.anomaly for it in found] == anomalies


def txn(kind, t0, error=None, outcome=None, gateway=0, **facts):
    """It lasts a second, and asks to commit at once."""
    outcome = outcome or ("fail" if error else "ok")
    allowed = ["23505", "P0001"]
    return Txn(kind, "client", gateway, t0, t0 + 1, t0, outcome, error, "", allowed, facts=facts)


def fault(name="a fault", began=10, ended=30, **ways):
    spared = {"dead": [], "cut_off": [], "paused": [], "down": [], "outage": False, "limit": None}
    times = {"began": began, "relieved": ended, "ended": ended}
    return {"fault": name, "target": "", **spared, **times, **ways}


def pipelines():
    def basket(way, t0, number, error=None):
        right = [["BEGIN"], ["INSERT 0 1"], ["UPDATE 0"], [error or "COMMIT"]]
        return txn(way, t0, error, added=[number], answers=right[: 3 if error else 4], right=right)

    return {
        "text": basket("text", 11, 1),
        "pipeline": basket("pipeline", 13, 2),
        "syncs": basket("syncs", 15, 3),
        "mistake": basket("text", 17, 4, "23505"),
        "final": txn("final", 40, saw=[1, 2, 3]),
    }


def procedures():
    def call(t0, job, steps, said, *ending, gateway=0):
        notices = [[t0 + 0.5, str(step)] for step in said]
        return txn("call", t0, *ending, gateway=gateway, job=job, steps=steps, notices=notices)

    return {
        "whole": call(11, 0, [0, 1, 3], [0, 1, 3]),
        "gave up": call(13, 1, [0, 1], [0, 1], "P0001"),
        "cut": call(15, 2, [0, 1, 2, 3], [0], "broken", "unknown", gateway=1),
        "first turn": txn("turn", 17, turn=[0, 1]),
        "second turn": txn("turn", 19, turn=[0, 2]),
        "final": txn("final", 40, saw=[0, 1, 3, 6, 7, 12, 13], turns=[[0, 2]]),
    }


def labelled():
    def read(kind, t0, changes, sales):
        snapshot = [[0, changes], [1, sales]]
        answers = [[snapshot, "amounts", 1, amounts_by_hand(changes, sales)]]
        return txn(kind, t0, snapshot=snapshot, answers=answers)

    def look(t0, uses):
        planned = list(labels.Labels.PLANS)
        return txn("rollups", t0, planned=planned, uses=[[False, uses], [True, uses]])

    return {
        "before": read("read", 5, 0, 0),
        "move": txn("sale", 11, sale=[0, 1]),
        "sale": txn("sale", 13, sale=[1, 1]),
        "look": look(15, 3),
        "second look": look(17, 5),
        "final": read("final", 40, 1, 1),
    }


def amounts_by_hand(changes, sales):
    """From the second day on, row by row."""
    deleted, inserted = labels.sale(1, 1)
    numbers = set(range(labels.ROWS // labels.DAYS, labels.ROWS))
    numbers = numbers - {deleted} | set(inserted) if sales else numbers
    categories, totals = labels.Model.categories(changes), [0] * labels.CATEGORIES
    for day, product, amount in map(labels.line, numbers):
        if day >= 1 and product in categories:
            totals[categories[product]] += amount
    return [list(it) for it in enumerate(totals)]


def probes():
    return {
        "write": txn("write", 11, wrote=[[0, 1]], workers=["worker-0", "worker-1"]),
        "later write": txn("write", 20, wrote=[[0, 2]], workers=["worker-0", "worker-1"]),
        "read": txn("read", 22, saw=[[0, 2]], workers=["worker-0", "worker-1"]),
        "final": txn("final", 40, saw=[[0, 2]]),
    }


def followed():
    return probes() | {"second": txn("followed", 25, gateway=-1, saw=[[0, 1]], between=[13, 14])}


RECORDS = {
    "pipelines": ("pipelines", pipelines),
    "procedures": ("procedures", procedures),
    "labels": ("labels", labelled),
    "following": ("probe", followed),
    **dict.fromkeys(("shared", "slow", "outlasted"), ("probe", probes)),
}


def setting(name, **facts):
    return lambda txns: txns[name].facts.update(facts)


def failing(name, error, **fields):
    return lambda txns: vars(txns[name]).update(error=error, outcome="fail", **fields)


def without(name):
    return lambda txns: txns.pop(name)


def keep_the_old_labels(txns):
    txns["final"].facts["answers"][0][3] = amounts_by_hand(0, 1)


def go_back(txns):
    txns["second"].expect("follower-goes-back", 3, 2)


def judged(folder, scenario, plant=lambda txns: None, events=()):
    workload, make = RECORDS[scenario]
    plant(txns := make())
    return violations(folder, scenario, [fault(dead=[1]), *events], **{workload: txns.values()})


def breaks(promise_id, scenario, found):
    promise = next(it for it in PROMISES if it.id == promise_id)
    return {it.anomaly for it in found if promise.is_broken_by(scenario, it)}


@pytest.mark.parametrize("scenario", RECORDS)
def test_a_sound_record_breaks_nothing(tmp_path, scenario):
    assert judged(tmp_path, scenario) == []


@pytest.mark.parametrize(
    ("scenario", "plant", "promise_id", "anomaly"),
    [
        ("pipelines", setting("final", saw=[1, 3]), "P361", "lost-write"),
        ("pipelines", setting("final", saw=[1, 2, 3, 4]), "P361", "G1a"),
        ("pipelines", setting("mistake", answers=[["BEGIN"]]), "P361", "wrong-pipeline"),
        ("pipelines", lambda txns: txns["text"].facts["answers"].pop(2), "P361", "wrong-pipeline"),
        ("procedures", setting("final", saw=[0, 1, 3, 6, 7]), "P371", "lost-write"),
        ("procedures", setting("final", saw=[0, 1, 2, 3, 6, 7, 12]), "P371", "G1a"),
        ("procedures", setting("final", saw=[0, 1, 3, 6, 7, 8, 12]), "P371", "G1a"),
        ("procedures", setting("final", saw=[0, 1, 3, 6, 7, 12, 14]), "P371", "step-skipped"),
        ("procedures", setting("whole", notices=[[11.5, "0"]] * 2), "P371", "step-skipped"),
        ("procedures", failing("whole", "40001"), "P371", "needless-error"),
        ("procedures", failing("first turn", "55P03"), "P371", "needless-error"),
        ("procedures", setting("second turn", turn=[0, 1]), "P376", "turn-twice"),
        ("procedures", setting("final", turns=[[0, 1]]), "P371", "lost-write"),
        ("labels", keep_the_old_labels, "P364", "view-wrong"),
        ("labels", setting("final", snapshot=[[0, 0], [1, 1]]), "P364", "lost-write"),
        ("following", setting("second", saw=[[0, 0]]), "P381", "realtime"),
        ("following", setting("second", saw=[[0, 2]]), "P381", "G1a"),
        ("following", failing("second", "broken"), "P381", "needless-error"),
        ("following", go_back, "P381", "follower-goes-back"),
        ("shared", failing("read", "58000"), "P352", "needless-error"),
        ("shared", setting("final", saw=[[0, 1]]), "P353", "lost-write"),
        ("slow", setting("read", saw=[[0, 1]]), "P358", "realtime"),
    ],
)
def test_a_planted_answer_breaks_its_promise(tmp_path, scenario, plant, promise_id, anomaly):
    assert anomaly in breaks(promise_id, scenario, judged(tmp_path, scenario, plant))


@pytest.mark.parametrize(
    ("scenario", "promise_id", "anomaly"),
    [
        ("shared", "P352", "bystander-restarted"),
        ("shared", "P352", "neighbour-struck"),
        ("shared", "P353", "command-failed"),
        ("slow", "P358", "slow-evicted"),
        ("slow", "P359", "slow-still-read"),
        ("outlasted", "P360", "waits-for-the-fault"),
        ("following", "P381", "follower-written"),
        ("following", "P382", "follower-stops"),
        ("following", "P383", "not-promoted"),
    ],
)
def test_what_the_operator_saw_breaks_its_promise(tmp_path, scenario, promise_id, anomaly):
    claim = {"claim": anomaly, "what": "", "got": False, "right": True, "at": 20}
    assert breaks(promise_id, scenario, judged(tmp_path, scenario, events=[claim])) == {anomaly}
    assert anomaly not in WAITS, "`--ignore-waits` would hide it"


@pytest.mark.parametrize(
    ("scenario", "plant"),
    [
        ("pipelines", lambda txns: vars(txns["syncs"]).update(t0=1, t1=2, t_commit=1)),
        ("pipelines", without("mistake")),
        ("procedures", setting("cut", notices=[])),
        ("labels", without("second look")),
        ("labels", setting("second look", uses=[[False, 5]])),
        ("labels", lambda txns: [it.facts.get("planned", []).clear() for it in txns.values()]),
    ],
)
def test_a_record_that_lacks_its_feature_does_not_pass(tmp_path, scenario, plant):
    assert {it.anomaly for it in judged(tmp_path, scenario, plant)} == {"untested"}


@pytest.mark.parametrize(
    ("silence", "anomalies"),
    [
        (fault(began=10, ended=22, paused=[0]), []),
        (fault(began=10, ended=22, paused=[1]), ["needless-error"]),
        (fault(began=15, ended=22, paused=[0]), ["needless-error"]),
    ],
)
def test_only_a_long_silence_of_its_gateway_costs_a_lock(tmp_path, silence, anomalies):
    found = judged(tmp_path, "procedures", failing("second turn", "55P03"), [silence])
    assert [it.anomaly for it in found] == anomalies
