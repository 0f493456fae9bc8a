"""Runs one scenario and writes its record. `check.py` starts this in namespaces of its own."""

import concurrent.futures
import contextlib
import dataclasses
import multiprocessing
import random
import shutil
import sys
import time
from pathlib import Path

import scenarios
from following import Director
from machines import OTHER_URL, System, wait_until
from record import Client, Writer, now
from suite import WORKLOADS


def drive(name, system, seed, pace, ready, stop):
    """One workload's clients, in a process of their own."""
    workload = WORKLOADS[name](system.files, seed=system.out.name)
    writer, urls = Writer(system.out / f"{name}.jsonl.gz"), system.urls
    workload.setup(Client(writer, urls, name, 0, "text"))
    ready.wait()

    def loop(number):
        style = Client.STYLES[(number + seed) % len(Client.STYLES)]
        client, rng = (
            Client(writer, urls, f"{name}-{number}", number % len(urls), style),
            random.Random(f"{seed}{name}{number}"),
        )
        client.number = number
        while not stop.is_set():
            workload.step(client, rng)
            time.sleep(
                rng.uniform(0, 2 * workload.pause) / pace / system.shape.pace
                + (0 if client.connection else 0.2)
            )
        for session in client, *client.peers.values():
            session.close()

    with concurrent.futures.ThreadPoolExecutor(clients := len(urls) * workload.per_gateway) as pool:
        list(pool.map(loop, range(clients)))
    wait_until(
        lambda: read_all(
            workload, Client(writer, urls, name, random.randrange(len(urls))), "final"
        ),
        30,
        1,
    )
    writer.close()


def read_all(workload, client, kind, between=None):
    with client.txn(kind) as t:
        workload.read_all(client, t)
        t.facts |= {"between": between} if between else {}
    return t.outcome == "ok"


def read_backup(director, names, path, began, ended, *options):
    """Restores it into a system of another size, whose rows then count as a read made during the
    backup."""
    system, directory = director.system, director.system.describe_another()
    for verb, *arguments in ("up", "--detach"), ("restore", "--from", path, *options):
        status, output = system.command(verb, *arguments, directory=directory)
        if status:
            director.flag("backup-failed", f"`{verb}` ended with {status}: {output[-400:]}")
    for name in names:
        writer = Writer(system.out / f"{name}.jsonl.gz")
        client = Client(writer, [OTHER_URL], "restored", 0)
        read_all(WORKLOADS[name](), client, "backup", [began, ended])
        writer.close()
    system.command("down", directory=directory)
    shutil.rmtree(directory)


def main(binary, old, scenario, seed, pace, workers_per_process, out, *names):
    seed, out, shape = int(seed), Path(out), scenarios.SCENARIOS[scenario][0]
    if workers_per_process:
        shape = dataclasses.replace(shape, workers_per_process=int(workers_per_process))
    with System(binary, old, shape, out) as system:
        ready, stop = multiprocessing.Barrier(len(names) + 1, timeout=120), multiprocessing.Event()
        drivers = [
            multiprocessing.Process(
                target=drive, args=(name, system, seed, float(pace), ready, stop), daemon=True
            )
            for name in names
        ]
        for driver in drivers:
            driver.start()
        ready.wait()
        director = Director(system, random.Random(f"{scenario}{seed}"), out, names)
        director.note(
            scenario=scenario,
            seed=seed,
            clusters=system.clusters,
            settings=dict(system.shape.settings),
            at=now(),
        )
        scenarios.play(scenario, director)
        stop.set()
        for driver in drivers:
            driver.join()
        assert not any(driver.exitcode for driver in drivers), "a workload's process failed"
        for name, txns in director.txns.items():
            with contextlib.closing(Writer(out / f"{name}.jsonl.gz")) as writer:
                for t in txns:
                    writer.write(t)
        director.run("check", anomaly="copies-differ")
        for backup in director.backups:
            read_backup(director, names, *backup)
    for log in sorted(out.glob("logs/*.log")):
        for line in log.read_text(errors="replace").splitlines():
            if "panicked" in line or "overflowed its stack" in line:
                director.flag("crash", f"{log.name}: {line[:400]}")


if __name__ == "__main__":
    main(*sys.argv[1:])
