"""Checks the record of `twin.py` by replaying each schema's chain of writes on DuckDB."""

import collections
import concurrent.futures

import duckdb
import twin


class Oracle:
    def __init__(self):
        self.db = duckdb.connect(config={"threads": 1})
        self.run("SET default_null_order = 'nulls_last_on_asc_first_on_desc'")
        # With these, DuckDB itself has given a wrong row for ORDER BY .. LIMIT 1.
        self.run("SET disabled_optimizers = 'top_n,row_group_pruner,statistics_propagation'")
        for name, columns in twin.TABLES.items():
            self.run(f"CREATE TABLE {name} ({columns})")
        for text in (
            *twin.fills(),
            f"CREATE VIEW iv AS {twin.VIEW}",
            f"CREATE TABLE mv AS {twin.SUMMARY}",
        ):
            self.run(text)

    def run(self, text):
        return self.db.execute(text.replace("@", "")).fetchall()

    def differences(self, steps):
        done = []
        for number, (kind, text, answer, ordered) in enumerate(steps):
            right = answer
            if kind == "rollback to":
                del done[done.index(("savepoint", text)) + 1 :]
                self.run("ROLLBACK; BEGIN")
                for earlier, statement in done:
                    if earlier != "savepoint":
                        self.run(statement)
            elif kind == "change":
                right = self.run(text)[0][0]
            elif kind == "returning" or kind == "query" and answer:
                right = twin.digest(self.run(text), ordered)
            if kind in ("savepoint", "change", "returning"):
                done.append((kind, text))
            if answer is not None and answer != right:
                yield f"step {number}, {text[:160]}: got {answer}, and not {right}"


def window(t):
    """The times between which it must have its place in the serial order."""
    return (t.facts["as of"],) * 2 if "as of" in t.facts else (t.t0, t.t1)


def check_schema(txns, final):
    oracle, found = Oracle(), []
    chain = [t for t in txns if t.kind in ("write", "resolve")]
    waiting = [t for t in txns if t.kind not in ("write", "resolve") and t.facts["steps"]]
    tried, since = collections.defaultdict(list), 0

    def serve_readers(until):
        """The present state may have been current from `since` to `until`."""
        for t in [t for t in waiting if window(t)[0] <= until and since <= window(t)[1]]:
            if difference := next(oracle.differences(t.facts["steps"]), None):
                tried[t].append(difference)
            else:
                waiting.remove(t)

    for index, t in enumerate(chain):
        commits, until = t.outcome == "ok" and t.kind == "write", t.t1
        if t.outcome == "unknown" and t.kind == "write":
            proof = next(
                (it for it in chain[index:] if (it.kind, it.outcome) == ("resolve", "ok")), None
            )
            seen, until = (proof.facts["steps"][0][2], proof.t1) if proof else (final, float("inf"))
            commits = twin.digest(oracle.run(twin.PRINT)) != seen
        if commits:
            serve_readers(until)
            since = t.t_commit
        oracle.run("BEGIN")
        found += [("wrong-answer", f"{t}: {it}") for it in oracle.differences(t.facts["steps"])]
        oracle.run("COMMIT" if commits else "ROLLBACK")
        if len(found) > 5:
            return found
    serve_readers(float("inf"))
    found += [("wrong-read", f"{t} fits no state: {tried[t][:3]}") for t in waiting]
    if final and final != (right := twin.digest(oracle.run(twin.PRINT))):
        found.append(("lost-write", f"the final rows are {final}, and not {right}"))
    return found


def check(txns, final, order=lambda t: t.t0):
    schemas, begun = collections.defaultdict(list), {(t.client, t.t0): t for t in txns}
    for t in sorted(txns, key=order):
        if "held" in t.facts:
            t0, number, step = t.facts["held"]
            begun[t.client, t0].facts["steps"][number] = step
        elif "owner" in t.facts:
            schemas[t.facts["owner"]].append(t)
    with concurrent.futures.ProcessPoolExecutor(len(schemas)) as pool:
        finals = [final and final.facts["finals"][owner] for owner in schemas]
        return [it for found in pool.map(check_schema, schemas.values(), finals) for it in found]
