"""A workload of procedures that commit as they go, and of others that take turns by a lock."""

import collections
import dataclasses
import time

from workloads import Workload, check_set, fresh, meets_a_fault

STEPS = 6
RUN_JOB = f"""
CREATE PROCEDURE run_job(job int, undone int, failing int, INOUT committed int DEFAULT 0)
LANGUAGE plpgsql AS $$
BEGIN
    FOR step IN 0 .. {STEPS - 1} LOOP
        INSERT INTO job_row VALUES (job * {STEPS} + step, 1);
        BEGIN
            INSERT INTO job_row VALUES (job * {STEPS} + step, 100);
            PERFORM 1 / (step - step);
        EXCEPTION WHEN division_by_zero THEN
            PERFORM pg_sleep(0.03);
        END;
        INSERT INTO job_row SELECT job * {STEPS} + step, i FROM generate_series(2, 4) i;
        IF step = failing THEN
            RAISE EXCEPTION 'the job gives up';
        ELSIF step = undone THEN
            ROLLBACK;
        ELSE
            COMMIT;
            committed := committed + 1;
            RAISE NOTICE '%', step;
        END IF;
    END LOOP;
END $$"""
# Only the lock keeps two callers from taking the same turn, since its three parts commit apart.
TAKE_TURN = """
CREATE PROCEDURE take_turn(door int, INOUT mine int DEFAULT 0)
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_lock(door);
    COMMIT;
    SELECT coalesce(max(turn), 0) + 1 INTO mine FROM job_turn WHERE lock_id = door;
    COMMIT;
    PERFORM pg_sleep(0.2);
    INSERT INTO job_turn VALUES (door, mine);
    COMMIT;
    PERFORM pg_advisory_unlock(door);
END $$"""


class Procedures(Workload):
    """Each step of a job inserts four rows, and one that an exception undoes. It then commits and
    says so in a notice, or rolls back, or ends the job with an error. The table has no key, so a
    step that was run twice would show. Each lock is wanted by clients of two gateways."""

    per_gateway, pause = 5, 0.05

    def setup(self, c):
        c.must("CREATE TABLE job_row (step int, part int) DISTRIBUTED BY (step, part)")
        c.must("CREATE TABLE job_turn (lock_id int, turn int)")
        c.must(RUN_JOB)
        c.must(TAKE_TURN)

    def step(self, c, rng):
        role = c.number // len(c.urls)
        if role == 0:
            time.sleep(rng.uniform(0, 1.5))
            with c.txn("read") as t:
                self.read_all(c, t)
        elif role < 3:
            self._call(c, rng)
        else:
            self._take_turn(c, (c.gateway + role) % len(c.urls))

    def _call(self, c, rng):
        job, undone = fresh(), rng.randrange(2 * STEPS)
        failing = rng.randrange(STEPS) if rng.random() < 0.2 else STEPS
        steps = [step for step in range(failing) if step != undone]
        with c.txn("call", None, ["P0001"] * (failing < STEPS)) as t:
            t.facts |= {"job": job, "steps": steps, "notices": c.notices}
            rows = c.sql("CALL run_job(%s::int, %s::int, %s::int)", job, undone, failing)
            t.expect("wrong-answer", [rows, failing], [[(len(steps),)], STEPS])

    def _take_turn(self, c, door):
        with c.txn("turn", None) as t:
            ((turn,),) = c.sql("CALL take_turn(%s::int)", door)
            t.facts["turn"] = door, turn
        if t.error:
            c.close()  # It may still hold the lock.

    def read_all(self, c, t):
        rows = c.sql("SELECT step, count(*), sum(part) FROM job_row GROUP BY step")
        t.facts["saw"] = [step for step, *_ in rows]
        t.expect("partial-commit", [row for row in rows if row[1:] != (4, 10)], [])
        turns = c.sql("SELECT lock_id, count(*), max(turn) FROM job_turn GROUP BY lock_id")
        t.facts["turns"] = [(door, last) for door, _, last in turns]
        t.expect("turn-twice", [row for row in turns if row[1] != row[2]], [])

    def check(self, txns, final):
        calls, readers = (
            [t for t in txns if "job" in t.facts],
            [t for t in txns if "saw" in t.facts],
        )
        yield from check_set([step for t in calls for step in self._steps(t)] + readers, final)
        plans = {t.facts["job"]: t.facts["steps"] for t in calls}
        for t in calls:
            said, steps = [int(step) for _, step in t.facts["notices"]], t.facts["steps"]
            if said != (steps if t.error in (None, "P0001") else steps[: len(said)]):
                yield "step-skipped", f"{t} told of the steps {said}, and not {steps}"
        for t in readers:
            jobs = collections.defaultdict(list)
            for job, step in sorted(divmod(it, STEPS) for it in t.facts["saw"]):
                jobs[job].append(step)
            for job, steps in jobs.items():
                if steps != plans.get(job, [])[: len(steps)]:
                    yield "step-skipped", f"{t} saw only the steps {steps} of job {job}"
        turns = collections.Counter(tuple(t.facts["turn"]) for t in txns if "turn" in t.facts)
        for (door, turn), count in turns.items():
            if count > 1:
                yield "turn-twice", f"{count} calls had turn {turn} of lock {door}"
            if final and turn > dict(final.facts["turns"]).get(door, 0):
                yield "lost-write", f"{final} lacks turn {turn} of lock {door}"

    @staticmethod
    def _steps(call):
        """Each as a transaction, which its notice acknowledges. A call that is in doubt may have
        gone on unheard. After any other error, nothing more has been committed."""
        said = {int(step): at for at, step in call.facts["notices"]}
        for step in call.facts["steps"]:
            outcome = "ok" if step in said else "unknown" if call.outcome == "unknown" else "fail"
            facts = {"added": [call.facts["job"] * STEPS + step]}
            yield dataclasses.replace(
                call, outcome=outcome, t1=said.get(step, call.t1), facts=facts
            )

    def untested(self, txns, faults):
        calls = [t for t in txns if "job" in t.facts]
        for kind in "call", "turn":
            done = [t for t in txns if t.kind == kind and t.outcome == "ok"]
            if faults and not any(meets_a_fault(t, faults) for t in done):
                yield f"{kind} that ended well during a fault"
        if not any(t.error == "P0001" and t.facts["notices"] for t in calls):
            yield "call that gave up after a commit"
        is_cut = any(t.error == "broken" and t.facts["notices"] for t in calls)
        if any(fault["dead"] for fault in faults) and not is_cut:
            yield "call that lost its gateway after a commit"
