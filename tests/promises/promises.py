"""Which violations break which promise. The numbers are those of `list.md`."""

import dataclasses

LOSS = {"lost-write", "partial-commit", "unreadable"}
PARTS = {"G1a", "G1b", "dirty-read", "partial-batch", "partial-table", "partial-load"}
CYCLES = {"G0", "G1c", "G-single", "G2", "incompatible-order"}
ROWS = {
    "duplicate",
    "garbage",
    "wrong-row-count",
    "missing-or-extra-rows",
    "wrong-command-tag",
    "wrong-join",
}
WRONG = (
    LOSS
    | PARTS
    | CYCLES
    | ROWS
    | {"realtime", "internal", "wrong-sum", "catalog-apart", "number-twice"}
    | {"wrong-answer", "wrong-read"}
)
ERRORS = {"needless-error", "history-lost", "reader-conflict", "fill-failed", "rebuild-failed"}
WAITS = {
    "waits-for-a-kill",
    "waits-for-silence",
    "waits-for-a-disk",
    "waits-for-quarantine",
    "reader-waits",
}
STUCK = {"never-catches-up", "never-healed", "stays-refused"}
AS_OF = {"as-of-early", "as-of-late"}
PAST_BUDGET = "past-budget pairs-past-budget"


@dataclasses.dataclass
class Promise:
    """Broken by any of `anomalies`. Where `scenarios` or `workloads` are named, only those
    count."""

    id: str
    text: str
    anomalies: set
    scenarios: str = ""
    workloads: str = ""

    def is_tested_by(self, scenario, workloads):
        return (not self.scenarios or scenario in self.scenarios.split()) and (
            not self.workloads or any(name in workloads for name in self.workloads.split())
        )

    def is_broken_by(self, scenario, violation):
        return violation.anomaly in self.anomalies and self.is_tested_by(
            scenario, [violation.workload]
        )


PROMISES = [
    Promise("P1", "An acknowledged commit is never lost", LOSS),
    Promise(
        "P2",
        "It survives a power cut of everything, with a disk lost in each cluster",
        WRONG | ERRORS | STUCK,
        "everything",
    ),
    Promise(
        "P3",
        "It survives the loss of the survivor",
        WRONG | STUCK,
        f"survivor damage {PAST_BUDGET}",
    ),
    Promise("P4", "A commit in doubt is whole or absent", {"partial-commit", "wrong-sum"} | PARTS),
    Promise("P5", "A transaction that failed or rolled back leaves nothing", {"G1a"}),
    Promise("P6", "Every row is written and returned exactly once", ROWS),
    Promise("P7", "A gateway may die at any moment of a commit", WRONG, "gateways"),
    Promise(
        "P8",
        "Damage is detected and repaired",
        WRONG | STUCK | {"copies-differ"} | ERRORS,
        "disks damage",
    ),
    Promise(
        "P9",
        "A disk that fails or stalls costs no row and no request",
        WRONG | ERRORS | STUCK,
        "bad-disk hung-disk",
    ),
    Promise(
        "P10",
        "A commit is on two workers, or on one with its missed-change record",
        {"one-disk"},
        f"budget survivor damage mixed {PAST_BUDGET}",
    ),
    Promise(
        "P11", "`status` says whenever commits are on one disk", {"one-disk-unsaid"}, "two-workers"
    ),
    Promise("P12", "A statement outside BEGIN commits at Sync", WRONG, workloads="sync"),
    Promise("P13", "Transactions are serializable", CYCLES | {"wrong-answer"}),
    Promise(
        "P14", "There is no write skew and no phantom", {"write-skew", "phantom"}, workloads="rules"
    ),
    Promise("P16", "A transaction sees every commit acknowledged before it began", {"realtime"}),
    Promise("P17", "No read shows part of an uncommitted or aborted transaction", PARTS),
    Promise(
        "P18",
        "All of a transaction's reads are one snapshot",
        {"internal", "wrong-sum", "partial-batch", "wrong-read"},
    ),
    Promise(
        "P19",
        "Additions are as if made one at a time, within their bounds",
        WRONG | {"bound-passed"},
        workloads="bank",
    ),
    Promise("P20", "Rows and the catalog are one snapshot", WRONG, workloads="catalog small"),
    Promise("P21", "Readers never conflict", {"reader-conflict"}),
    Promise(
        "P22", "A fill of a table that nobody else uses commits", {"fill-failed"}, workloads="bank"
    ),
    Promise("P23", "UNIQUE and foreign keys hold", {"constraint-broken"}, workloads="rules family"),
    Promise(
        "P24",
        "A full undo budget fails the batch that filled it, and no other",
        WRONG | ERRORS | STUCK,
        "undo",
    ),
    Promise(
        "P26",
        "Cached tables, cached sums and reused plans are never stale",
        WRONG,
        workloads="bank small",
    ),
    Promise("P27", "A load is one transaction", WRONG, workloads="load nulls"),
    Promise(
        "P28", "No number of a sequence is given twice", {"number-twice"}, workloads="sequence"
    ),
    Promise(
        "P29",
        "AS OF gives the rows committed by that time",
        AS_OF,
        workloads="bank",
    ),
    Promise(
        "P30", "AS OF reaches back as far as history_retention", {"history-lost"}, workloads="bank"
    ),
    Promise(
        "P35",
        "With one worker of each cluster down, every request succeeds",
        ERRORS,
        "calm workers disks machines partitions long-partitions pairs three detour wide budget "
        "torment mixed redo requests foreign clocks secure past summaries storm storm-of-kills "
        "storm-three storm-three-kills storm-pairs storm-tight storm-wide narrow bad-switch resets "
        "stutter rot exhausted lossy-in-turn",
    ),
    Promise("P36", "So it does with a minority of the council down", ERRORS, "leader together"),
    Promise(
        "P37",
        "A gateway's fault costs its clients only their connections, or time",
        ERRORS,
        "gateways",
    ),
    Promise(
        "P38", "A partial or one-way partition fails no request", ERRORS, "partial one-way one-port"
    ),
    Promise(
        "P39",
        "A machine that loses packets costs no row, no request and not 10 s",
        WRONG | ERRORS | STUCK | {"waits-for-quarantine"},
        "lossy large-packets",
    ),
    Promise("P40", "One full disk fails no request", ERRORS, "full-disk"),
    Promise(
        "P41",
        "Nothing is refused once a cut-off gateway is connected again",
        {"refused-after-healing"},
        "partitions long-partitions one-way three wide budget torment mixed requests",
    ),
    Promise(
        "P42",
        "With two down, their rows are refused and never answered",
        WRONG | {"answered-with-two-down"},
        "two-down survivor pairs",
    ),
    Promise(
        "P43",
        "The refusal comes within 10 s and names both",
        {"slow-refusal", "refusal-names-nobody"},
        "two-down",
    ),
    Promise(
        "P44",
        "With two down, all other requests work",
        ERRORS | {"other-rows-refused"},
        f"two-down survivor pairs mixed damage salvage {PAST_BUDGET}",
    ),
    Promise(
        "P45",
        "Starting either of the two brings their rows back",
        {"stays-refused"},
        "two-down survivor pairs mixed",
    ),
    Promise(
        "P46",
        "One node's fault does not stop requests for as long as it lasts",
        {"stopped-throughout"},
        workloads="probe",
    ),
    Promise(
        "P47",
        "Overload makes requests wait, and fails none, even while workers die",
        WRONG | ERRORS | STUCK | {"hang"},
        "saturated",
    ),
    Promise(
        "P49",
        "Without a majority of the council, nothing is answered wrongly",
        WRONG | STUCK,
        "two-down riot",
    ),
    Promise(
        "P50",
        "A small request waits under 1 s for a killed worker",
        {"waits-for-a-kill"},
        workloads="probe",
    ),
    Promise(
        "P51",
        "It waits under 3 s for a pause, a partition or the leader",
        {"waits-for-silence"},
        workloads="probe",
    ),
    Promise(
        "P52", "A reader does not wait for a paused gateway", {"reader-waits"}, "gateways", "probe"
    ),
    Promise(
        "P53",
        "A stalled disk stalls a small request for under 3 s",
        {"waits-for-a-disk"},
        "bad-disk hung-disk mixed",
        "probe",
    ),
    Promise("P54", "Nothing hangs, and no node crashes", {"hang", "crash"}),
    Promise(
        "P55",
        "A restarted node serves only once it has caught up, on any disk",
        WRONG | {"foreign-directory-used"},
        "workers disks leader machines survivor pairs torment riot mixed damage foreign",
    ),
    Promise("P56", "Catch-up ends under load, and every node serves again", {"never-catches-up"}),
    Promise("P57", "The two copies of every slice agree", {"copies-differ"}),
    Promise(
        "P58",
        "A full missed-change budget fails nothing",
        WRONG | ERRORS | STUCK,
        f"budget {PAST_BUDGET}",
    ),
    Promise(
        "P59",
        "A council member on an old or empty disk recovers before it votes",
        WRONG | STUCK,
        "leader torment foreign",
    ),
    Promise(
        "P61", "Draining and restarting fail no request", ERRORS | {"command-failed"}, "planned"
    ),
    Promise(
        "P62",
        "A backup is one snapshot, outlives a worker, and can be restored",
        WRONG | ERRORS | {"backup-failed"},
        "backup hung-disk",
    ),
    Promise(
        "P64",
        "`replace` fails no request, and the old machine is ignored",
        WRONG | ERRORS | STUCK | {"command-failed", "old-machine-heeded"},
        "replace",
    ),
    Promise(
        "P67",
        "`salvage` says what would be lost, and loses nothing else",
        WRONG | STUCK | {"command-failed", "salvaged-unasked"},
        "salvage two-workers",
    ),
    Promise(
        "P70",
        "A grant or a revocation applies at once on every gateway",
        {"privilege-ignored"},
        workloads="catalog",
    ),
    Promise(
        "P71", "Nodes and clients prove themselves, and encrypt", {"stranger-admitted"}, "secure"
    ),
    Promise("P73", "No log and no disk holds a password", {"password-shown"}, "secure"),
    Promise(
        "P79",
        "A new release opens a killed system in place, with rows and history",
        WRONG | ERRORS | STUCK | AS_OF | {"copies-differ", "crash", "upgrade-regroups"},
        "upgrade upgrade-away",
    ),
    Promise(
        "P80",
        "A new release restores an earlier one's backup",
        WRONG | {"backup-failed"},
        "upgrade",
    ),
    Promise(
        "P81",
        "AS OF one time always gives the same rows",
        {"as-of-moved", "as-of-torn"},
        workloads="past",
    ),
    Promise("P82", "Those are exactly the commits before it", {"as-of-inexact"}, workloads="past"),
    Promise(
        "P84",
        "A whole rack may fail",
        WRONG | ERRORS | STUCK | {"rack-shared"},
        "racks",
    ),
    Promise(
        "P86",
        "A rebuilt summary equals its query at the rebuild's snapshot",
        {"summary-wrong"},
        workloads="summaries",
    ),
    Promise(
        "P87",
        "A rebuild commits beside a feed and readers, and fails neither",
        ERRORS,
        workloads="summaries",
    ),
    Promise(
        "P110",
        "An incremental view equals its query in every transaction",
        {"view-wrong", "view-unused"},
        workloads="tallies",
    ),
    Promise("P111", "It makes no writer fail", ERRORS, workloads="tallies"),
    Promise(
        "P93",
        "A silent machine's nodes are made again elsewhere, and no request fails",
        WRONG | ERRORS | STUCK | {"machine-shared"},
        "healed healed-and-back",
    ),
    Promise(
        "P94",
        "If it returns, its old nodes never serve, and are cleared away",
        WRONG | ERRORS | {"former-seat-stays", "refused-after-healing"},
        "healed-and-back",
    ),
    Promise(
        "P95",
        "A peer's loss or a power cut during a rebuild costs no row",
        WRONG | ERRORS | STUCK | {"machine-shared", "other-rows-refused", "refused-after-healing"},
        "half-healed half-healed-leader",
    ),
    Promise(
        "P96",
        "Tables and queries beyond the workers' memory outlive faults too",
        WRONG | ERRORS | STUCK | {"hang", "crash"},
        "beyond-memory",
    ),
    Promise(
        "P102",
        "A resize fails no request, and costs no row whatever is lost at any step",
        WRONG
        | ERRORS
        | STUCK
        | {"never-resized", "machine-shared", "refused-after-healing", "bystander-restarted"},
        "resized resized-source resized-destination resized-peer resized-everything",
    ),
    Promise(
        "P112",
        "Incremental backups outlive a node, and restore any time that they cover",
        WRONG | ERRORS | {"backup-failed"},
        "series",
    ),
    Promise(
        "P352",
        "A worker of a shared process fails alone, and a whole process costs no request",
        WRONG | ERRORS | STUCK | {"bystander-restarted", "neighbour-struck", "hang", "crash"},
        "shared shared-disks shared-storm shared-riot shared-slow shared-pipelines shared-labels",
    ),
    Promise(
        "P353",
        "`stop` ends one node, and fails no request",
        WRONG | ERRORS | STUCK | {"command-failed"},
        "pipelines shared shared-pipelines shared-labels",
    ),
    Promise(
        "P358",
        "A slow machine costs no answer and no request, and is not evicted",
        WRONG | ERRORS | STUCK | {"slow-evicted", "hang"},
        "slow shared-slow",
    ),
    Promise("P359", "Its reads go to its peers", {"slow-still-read"}, "slow shared-slow"),
    Promise(
        "P360", "A small request ends while the fault lasts", {"waits-for-the-fault"}, "outlasted"
    ),
    Promise(
        "P361",
        "Statements that are sent ahead act and answer as if sent in turn",
        WRONG | ERRORS | {"wrong-pipeline"},
        workloads="pipelines",
    ),
    Promise(
        "P364",
        "No rollup changes an answer, however its labels change",
        WRONG | ERRORS | {"view-wrong"},
        workloads="labels",
    ),
    Promise(
        "P371",
        "What a call has committed stays, the rest is undone, and none runs twice",
        WRONG | ERRORS | {"step-skipped"},
        workloads="procedures",
    ),
    Promise("P376", "An advisory lock has one holder", {"turn-twice"}, workloads="procedures"),
    Promise(
        "P381",
        "A second site shows only whole backups, in order, and refuses writes",
        WRONG | ERRORS | {"follower-goes-back", "follower-written"},
        "following",
    ),
    Promise(
        "P382",
        "It keeps following through the faults of both sites",
        {"follower-stops", "backup-failed"},
        "following",
    ),
    Promise("P383", "`promote` gives the last backup, and writes", {"not-promoted"}, "following"),
]
