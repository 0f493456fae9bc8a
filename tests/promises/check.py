#!/usr/bin/env python3
"""Checks Understudy's promises from the outside, while its nodes fail under load. See README.md."""

import argparse
import collections
import concurrent.futures
import os
import queue
import subprocess
import sys
import tempfile
from pathlib import Path

import judge
from promises import PROMISES, WAITS
from scenarios import SCENARIOS
from suite import WORKLOADS

CORES_FOR_A_SCENARIO = 6
SCENARIO_LIMIT = 900
# The shell is the first process of the namespace, and so reaps the nodes that detach.
SANDBOX = [
    "unshare",
    "--net",
    "--mount",
    "--pid",
    "--fork",
    "--mount-proc",
    "--kill-child",
    "sh",
    "-c",
    '"$@"; exit',
    "-",
]


def run_scenario(options, name, seed, free_cores):
    folder, cores = options.out / f"{name}-{seed}", free_cores.get()
    folder.mkdir(parents=True)
    try:
        with open(folder / "run.log", "w") as log:
            command = [
                "timeout",
                "--signal=KILL",
                SCENARIO_LIMIT,
                "taskset",
                "-c",
                ",".join(map(str, cores)),
                *SANDBOX,
                sys.executable,
                Path(__file__).with_name("run.py"),
                options.binary,
                options.old or "",
                name,
                seed,
                options.pace,
                options.workers_per_process or "",
                folder,
            ]
            command += options.workloads or SCENARIOS[name][0].workloads.split()
            done = subprocess.run([*map(str, command)], stdout=log, stderr=log)
    finally:
        free_cores.put(cores)
    if done.returncode:
        print(f"{folder.name}: DID NOT FINISH; see {folder / 'run.log'}", flush=True)
    return None if done.returncode else judge_scenario(folder, options.ignore_waits)


def judge_scenario(folder, ignore_waits):
    record = judge.Record(folder)
    violations, txns = record.violations(), [t for txns in record.txns.values() for t in txns]
    violations = [v for v in violations if not (ignore_waits and v.anomaly in WAITS)]
    outcomes = collections.Counter(t.outcome for t in txns)
    lines = [
        f"{folder.name}: {len(txns)} transactions, {outcomes['ok']} committed, "
        f"{outcomes['unknown']} in doubt"
    ]
    for fault, waits in record.longest_waits():
        lines.append(
            f"    {fault['fault']} {fault['target']}: longest read {waits['read']:.1f} s, write "
            f"{waits['write']:.1f} s; "
            f"over {fault['ended'] - fault['relieved']:.1f} s after its end"
        )
    kinds = collections.defaultdict(list)
    for violation in violations:
        kinds[violation.anomaly, violation.fault].append(violation)
    for (anomaly, _), same in kinds.items():
        lines.append(f"  ! {anomaly} x{len(same)}: {' '.join(same[0].detail.split())[:420]}")
    (folder / "violations.txt").write_text(
        "".join(f"{v.anomaly}: {' '.join(v.detail.split())}\n" for v in violations)
    )
    print("\n".join(lines), flush=True)
    return folder.name, record.scenario, list(record.txns), violations


def print_verdicts(results, ignore_waits):
    print()
    for promise in PROMISES:
        tested = [
            name
            for name, scenario, workloads, _ in results
            if promise.is_tested_by(scenario, workloads)
        ]
        broken = [
            name
            for name, scenario, _, found in results
            if any(promise.is_broken_by(scenario, v) for v in found)
        ]
        verdict = f"kept in {len(tested)}" if tested else "not run"
        if ignore_waits and promise.anomalies <= WAITS:
            verdict = "not judged"
        if broken:
            verdict = f"BROKEN in {len(broken)} of {len(tested)}: {', '.join(broken[:4])}"
        print(f"{promise.id:4} {promise.text:74} {verdict}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", nargs="?", type=lambda path: Path(path).resolve())
    parser.add_argument(
        "--old",
        type=lambda path: Path(path).resolve(),
        metavar="BINARY",
        help="an earlier release, without which the scenarios that upgrade are left out",
    )
    parser.add_argument(
        "--scenarios",
        nargs="+",
        choices=SCENARIOS,
        metavar="NAME",
        help="of: " + " ".join(SCENARIOS),
    )
    parser.add_argument(
        "--workloads",
        nargs="+",
        choices=WORKLOADS,
        metavar="NAME",
        help="in place of each scenario's own, of: " + " ".join(WORKLOADS),
    )
    parser.add_argument(
        "--seeds", nargs="+", type=int, default=[1], help="a seed fixes choices, but not timing"
    )
    parser.add_argument("--pace", type=float, default=1, help="2 halves the clients' pauses")
    parser.add_argument(
        "--workers-per-process", type=int, metavar="N", help="in place of each scenario's own"
    )
    parser.add_argument(
        "--jobs",
        type=int,
        help=f"scenarios at once; by default one for {CORES_FOR_A_SCENARIO} cores",
    )
    parser.add_argument(
        "--out",
        type=lambda path: Path(path).resolve(),
        help="for the records; by default a new folder",
    )
    parser.add_argument(
        "--recheck", nargs="+", type=Path, metavar="RECORD", help="only check these records again"
    )
    parser.add_argument(
        "--ignore-waits",
        action="store_true",
        help="for a busy or small machine; a hang, or a wait for the fault's end, still counts",
    )
    options = parser.parse_args()
    if options.recheck:
        results = [judge_scenario(folder, options.ignore_waits) for folder in options.recheck]
    else:
        if not options.binary:
            parser.error("name the binary")
        possible = [name for name in SCENARIOS if options.old or not SCENARIOS[name][0].begins_old]
        options.scenarios = options.scenarios or possible
        if impossible := set(options.scenarios) - set(possible):
            parser.error(f"--old is needed for {', '.join(sorted(impossible))}")
        options.out = options.out or Path(tempfile.mkdtemp(prefix="promises-"))
        print(f"The records are in {options.out}", flush=True)
        cores, free_cores = sorted(os.sched_getaffinity(0)), queue.Queue()
        jobs = options.jobs or max(1, len(cores) // CORES_FOR_A_SCENARIO)
        for job in range(jobs):
            free_cores.put(cores[job * len(cores) // jobs : (job + 1) * len(cores) // jobs])
        with concurrent.futures.ThreadPoolExecutor(jobs) as pool:
            runs = [
                (name, seed) for seed in options.seeds for name in dict.fromkeys(options.scenarios)
            ]
            results = list(pool.map(lambda run: run_scenario(options, *run, free_cores), runs))
    print_verdicts([result for result in results if result], options.ignore_waits)
    return 1 if any(result and result[-1] for result in results) else 2 if None in results else 0


if __name__ == "__main__":
    sys.exit(main())
