#!/usr/bin/env python3
"""Lists the errors that the judge excuses, other than lost connections.

Usage: excused.py RECORD..
"""

import collections
import re
import sys
from pathlib import Path

import judge

found = collections.defaultdict(list)
for folder in sys.argv[1:]:
    record = judge.Record(Path(folder))
    for name, txns in record.txns.items():
        for t in txns:
            if t.error in (None, *t.allowed, *judge.LOST_CONNECTION):
                continue
            faults = record.during(t)
            if (
                faults
                and not judge.judge_error(t, faults)
                and not any(it["outage"] for it in faults)
            ):
                fault = faults[-1]
                place = (
                    "its own gateway"
                    if any(judge.is_struck(t, it) for it in faults)
                    else "elsewhere"
                )
                key = (
                    fault["fault"],
                    place,
                    t.error,
                    re.sub(r"\d+", "N", t.message)[:90].split("\n")[0],
                )
                found[key].append(
                    (
                        round(t.t0 - fault["began"], 1),
                        round(t.t1 - fault["relieved"], 1),
                        f"{name} {t.kind}",
                    )
                )
for key, cases in sorted(found.items()):
    print(
        len(cases),
        *key,
        f"latest start {max(cases)[0]} s in",
        f"latest end {max(it[1] for it in cases)} s after relief",
        cases[0][2],
        sep=" | ",
    )
