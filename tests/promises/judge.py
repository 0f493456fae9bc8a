"""Checks one scenario's record, and nothing but the record."""

import collections
import dataclasses
import json
import re

import record
from suite import WORKLOADS
from workloads import CONFLICTS

REFUSALS = "58000", "40003"
LOST_CONNECTION = "broken", "no-connection"
REFUSAL_LIMIT = 10
LOCKS_PASS_AFTER = 10
STOPPED_AFTER = (
    7  # Seconds after which a request that ends only with the fault counts as stopped by it.
)
IN_FLIGHT = 1  # Seconds for which an error may still be on its way after its cause has ended.
SETTLING = 0.25  # Seconds after a commit in which an image of a disk may lack its outcome.
# Seconds by which the council may date a fill otherwise than its client does. A snapshot has the
# time of the council's last entry, and a commit may be decided after its client was cut off.
DATING = 1
WITHIN_A_FILL = re.compile(r'cannot read both "(\w+)" and "(\w+)" as of this time: one was being')


@dataclasses.dataclass
class Violation:
    anomaly: str
    workload: str
    detail: str
    fault: str = ""


class Record:
    def __init__(self, folder):
        self.folder = folder
        self.events = [json.loads(line) for line in open(folder / "events.jsonl")]
        self.scenario, self.settings = self.events[0]["scenario"], self.events[0]["settings"]
        self.faults = sorted(
            (event for event in self.events if "fault" in event), key=lambda fault: fault["began"]
        )
        self.txns = {
            name: record.read_transactions(path)
            for name in WORKLOADS
            if (path := folder / f"{name}.jsonl.gz").exists()
        }

    def during(self, t):
        """The faults that it met. A connection that it found broken may have broken while it was
        idle."""
        began = min(t.t0, t.facts.get("last heard", t.t0))
        return [
            fault
            for fault in self.faults
            if fault["began"] <= t.t1 and began <= fault["ended"] + IN_FLIGHT
        ]

    def latest_fault(self, at):
        began = [fault for fault in self.faults if fault["began"] <= at]
        return (
            f"{at - began[-1]['began']:.1f} s into {began[-1]['fault']} {began[-1]['target']}"
            if began
            else "before any fault"
        )

    def after_salvage(self, t):
        """A commit that `salvage` said it would give up counts as one in doubt."""
        is_given_up = t.outcome == "ok" and any(
            set(t.facts.get("workers", ())) == set(event["given_up"])
            and event["since"] - SETTLING * event.get("loses_unsettled", False) < t.t1
            and t.t1 < event["until"]
            for event in self.events
            if "given_up" in event
        )
        return dataclasses.replace(t, outcome="unknown") if is_given_up else t

    def violations(self):
        found = [
            Violation(event["anomaly"], "", event["detail"])
            for event in self.events
            if "anomaly" in event
        ]
        found += [
            Violation(it["claim"], "", f"{it['what']}: {it['got']}, {self.latest_fault(it['at'])}")
            for it in self.events
            if "claim" in it and it["got"] != it["right"]
        ]
        for name, txns in self.txns.items():
            answers = check_answers(name, [self.after_salvage(t) for t in txns])
            found += [Violation(anomaly, name, detail) for anomaly, detail in answers]
            lacks = WORKLOADS[name]().untested(txns, self.faults)
            found += [Violation("untested", name, f"{name} had no {what}") for what in lacks]
            for t in txns:
                faults = self.during(t)
                is_excused = is_past_a_setting(name, t, self.settings) or is_within_a_fill(t, txns)
                anomalies = [] if is_excused else [judge_error(t, faults)]
                anomalies += judge_probe(t, faults) if name == "probe" else ()
                for anomaly in filter(None, anomalies):
                    detail = f"{t} at gateway-{t.gateway} took {t.t1 - t.t0:.1f} s, "
                    detail += f"{self.latest_fault(t.t1)}: {t.message}"
                    found.append(
                        Violation(anomaly, name, detail, faults[-1]["fault"] if faults else "")
                    )
        return found

    def longest_waits(self):
        """For each fault, the slowest small read and write at a gateway that it spared."""
        longest = collections.defaultdict(lambda: {"read": 0, "write": 0})
        for t in self.txns.get("probe", ()):
            faults = self.during(t) if t.outcome == "ok" and t.kind in ("read", "write") else []
            if faults and not any(is_struck(t, fault) for fault in faults):
                waits = longest[self.faults.index(faults[-1])]
                waits[t.kind] = max(waits[t.kind], t.t1 - t.t0)
        return [(fault, longest[index]) for index, fault in enumerate(self.faults)]


def check_answers(name, txns):
    """A read of a copy, such as a backup, is checked as if it had been made when the copy was."""
    txns = [
        dataclasses.replace(t, t0=t.facts["between"][0], t1=t.facts["between"][1])
        if "between" in t.facts
        else t
        for t in txns
    ]
    for t in txns:
        for anomaly, got, right in t.claims:
            if got != right:
                yield anomaly, f"{t} got {got}, and not {right}"
    finals = [t for t in txns if t.kind == "final" and t.outcome == "ok"]
    if not finals:
        yield "unreadable", "the rows could not be read at the end"
    yield from WORKLOADS[name]().check(txns, finals[-1] if finals else None)


def is_struck(t, fault, ways=("dead", "cut_off", "paused")):
    return any(t.gateway in fault[way] for way in ways)


def is_past_a_setting(workload, t, settings):
    """A small undo budget may fail the batch that filled it, history, and a snapshot that is some
    seconds old."""
    if "undo_budget" in settings and t.error == "53400":
        return workload in ("batch", "load")
    if "undo_budget" in settings and t.error == "72000":
        return t.kind == "as of" or t.t1 - t.t0 > 5
    if "history_retention" in settings and t.error == "72000" and t.kind == "as of":
        return t.t1 - t.facts["as of"] > int(settings["history_retention"].removesuffix("s"))


def is_within_a_fill(t, txns):
    """A read of two tables is refused for a time at which one of them was being filled. The error
    must say so, and the record must have that fill."""
    named = t.error == "72000" and t.kind == "as of" and WITHIN_A_FILL.match(t.message)
    return bool(named) and any(
        other.outcome != "fail"
        and other.t0 - DATING <= t.facts["as of"] <= other.t1 + DATING
        and any(fills(other, table) for table in named.groups())
        for other in txns
    )


def fills(t, table):
    """Whether it wrote the table, and queried any."""
    text = ";".join(statement[2] for statement in t.statements)
    writes = rf"\b(INTO|UPDATE|DELETE FROM|TRUNCATE|TABLE|VIEW) (\w+\.)?{table}\b"
    return re.search(writes, text) and re.search(r"(?<!DELETE )\bFROM\b|\bUSING\b", text)


def judge_error(t, faults):
    """What is wrong with its error, if anything. Only what no system could avoid is excused."""
    if not t.error or t.error in t.allowed:
        return None
    if t.error == "hang":
        return "hang"
    if t.error in LOST_CONNECTION and any(is_struck(t, fault, ["dead"]) for fault in faults):
        return None
    if t.error in (*REFUSALS, "no-connection"):
        return judge_refusal(t, faults)
    if t.error == "55P03" and t.kind == "turn" and any(loses_locks(t, it) for it in faults):
        return None
    if t.error in CONFLICTS:
        return judge_conflict(t, faults)
    return "history-lost" if t.error == "72000" and t.kind == "as of" else "needless-error"


def loses_locks(t, fault):
    """Whether its gateway may have been silent for so long that its advisory locks passed on."""
    is_long = fault["ended"] - fault["began"] > LOCKS_PASS_AFTER
    return is_long and (fault["outage"] or is_struck(t, fault, ["cut_off", "paused"]))


def judge_refusal(t, faults):
    for fault in faults:
        if (
            fault["outage"]
            or fault["down"]
            and set(t.facts.get("workers", ())) <= set(fault["down"])
        ):
            return None
    if isolations := [fault for fault in faults if is_struck(t, fault, ["cut_off"])]:
        return (
            None
            if any(t.t1 < fault["relieved"] + IN_FLIGHT for fault in isolations)
            else "refused-after-healing"
        )
    return "other-rows-refused" if any(fault["down"] for fault in faults) else "needless-error"


def judge_conflict(t, faults):
    """A writer that nobody contends with may still lose its transaction with its gateway, or with
    both copies."""
    writes = any(text.startswith(("INSERT", "UPDATE")) for _, _, text, *_ in t.statements)
    writes |= t.kind in ("call", "turn")
    writes |= t.client.startswith(("twin", "rivals")) and t.kind in ("write", "resolve")
    if not writes and t.kind != "rebuild":
        return "reader-conflict"
    if any(is_struck(t, fault) or fault["outage"] or fault["down"] for fault in faults):
        return None
    if t.kind != "fill":
        return "rebuild-failed" if t.kind == "rebuild" else "needless-error"
    disturbed = any(
        fault["dead"] or fault["cut_off"] or fault["paused"] or fault["fault"] == "backup"
        for fault in faults
    )
    return None if disturbed else "fill-failed"


def judge_probe(t, faults):
    """Yields what is wrong with a small request's wait, or with its answer while both its workers
    were down."""
    if t.kind not in ("read", "write") or any(is_struck(t, fault) for fault in faults):
        return
    for fault in faults:
        if "struck" in fault and set(t.facts["workers"]) == set(fault["down"]):
            if not t.error and fault["struck"] < t.t0 and t.t1 < fault["reviving"]:
                yield "answered-with-two-down"
            if min(t.t1, fault["reviving"]) - max(t.t0, fault["struck"]) > REFUSAL_LIMIT:
                yield "slow-refusal"
            if (
                t.error == "58000"
                and t.t1 < fault["reviving"]
                and not all(name in t.message for name in fault["down"])
            ):
                yield "refusal-names-nobody"
    if not faults or not all(fault["limit"] for fault in faults):
        return
    if any(t.t0 + STOPPED_AFTER < fault["relieved"] < t.t1 for fault in faults):
        yield "stopped-throughout"
    if (
        t.kind == "read"
        and {fault["fault"] for fault in faults} == {"pause gateway"}
        and t.t1 - t.t0 > 1
    ):
        yield "reader-waits"
    seconds, anomaly = max(
        (fault["limit"] for fault in reversed(faults)), key=lambda limit: limit[0]
    )
    if t.t1 - t.t0 > seconds:
        yield anomaly
