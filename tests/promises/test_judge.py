"""The judge excuses the one `72000` that docs/sql.md promises for a time within a fill."""

import dataclasses
import gzip
import json

import judge
import pytest
from record import Txn

REFUSAL = (
    'cannot read both "f" and "sm" as of this time: one was being filled by a transaction that is '
    "ordered before changes to the other"
)
CUT = 'the older history of "f" has been given up: the earliest time that can be read is 1970'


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
    (tmp_path / "events.jsonl").write_text(json.dumps({"scenario": "quiet", "settings": {}}))
    with gzip.open(tmp_path / "twin.jsonl.gz", "wt") as file:
        file.writelines(json.dumps(dataclasses.asdict(txn)) + "\n" for txn in (fill, read))
    monkeypatch.setattr(judge, "check_answers", lambda name, txns: [])
    assert [it.anomaly for it in judge.Record(tmp_path).violations()] == anomalies
