"""Drives the console in Chromium: CONSOLE_URL [DIRECTORY FOR SCREENSHOTS].

The system has 8 workers in clusters of 4, worker-5 is dead, and one UPDATE of `stock` is waiting for a lock. If it
has credentials, the administrator's password is in PGPASSWORD.
"""

import os
import shutil
import sys

from playwright.sync_api import expect, sync_playwright

console, screenshots = sys.argv[1], sys.argv[2:]
expect.set_options(timeout=120_000)


def with_3200_workers(route):
    """The real answer, with its two clusters repeated and all but a few of them healed."""
    system = route.fetch().json()
    workers = [node for node in system["nodes"] if node["role"] == "worker"]
    healthy, dead = workers[0], workers[5]
    progress = {"copied_bytes": 61 << 30, "total_bytes": 180 << 30, "seconds_left": 420}
    odd = {402: dead, 1777: dead, 1778: dead, 2950: healthy | {"state": "catching_up", "catch_up": progress}}
    system["nodes"] = [node for node in system["nodes"] if node["role"] != "worker"]
    system["nodes"] += [odd.get(n, healthy) | {"name": f"worker-{n}", "cluster": n // 4} for n in range(3200)]
    covers = {100: "one_copy", 444: "refusing", 737: "one_copy"}
    system["clusters"] = [covers.get(n, "two_copies") for n in range(800)]
    system["machines"] = [
        system["machines"][0]
        | {"host": f"wh-{n}", "rack": f"r{n // 20}", "nodes": [f"worker-{8 * n + it}" for it in range(8)]}
        for n in range(400)
    ]
    system["healing"]["rebuilds"] = [{"node": "worker-2950", "from": "wh-7", "to": "wh-368"}]
    system["healing"]["moves"] = [{"node": "worker-8", "from": "wh-1", "to": "wh-399"} | progress]
    route.fulfill(json=system)


def shoot(page, name):
    for directory in screenshots:
        page.wait_for_timeout(15_000)
        page.screenshot(path=f"{directory}/{name}.png", full_page=True)


with sync_playwright() as playwright:
    browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
    login = {"username": "understudy", "password": os.environ.get("PGPASSWORD", "")}
    page = browser.new_page(viewport={"width": 1400, "height": 800}, http_credentials=login, ignore_https_errors=True)
    complaints = []
    page.on("pageerror", lambda error: complaints.append(error))
    page.on("console", lambda message: message.type == "error" and complaints.append(message.text))

    page.goto(console)
    expect(page.locator("#verdict")).to_have_text("1 cluster is one failure from refusing rows")
    expect(page.locator(".cluster.one_copy .worker.down")).to_contain_text("worker-5")
    expect(page.locator(".worker.serving")).to_have_count(7)
    expect(page.locator(".machine.down")).to_contain_text("free")
    expect(page.locator("#census")).to_contain_text("no backup")
    expect(page.locator("#moves-panel")).to_be_hidden()
    expect(page.locator("#waits section")).to_have_count(3)

    waiting = page.locator("tbody", has_text="waiting for a lock")
    waiting.get_by_role("button", name="Plan").click()
    expect(waiting.locator("pre")).to_contain_text("Scan stock")
    shoot(page, "console")
    waiting.get_by_role("button", name="Cancel").click()
    expect(waiting).to_have_count(0)
    cancelled = page.locator("#history-panel tbody", has_text="failed with 57014")
    cancelled.get_by_role("button", name="Details").click(timeout=60_000)
    expect(cancelled.locator("pre")).to_contain_text("canceling statement")

    page.route("**/api/map", with_3200_workers)
    expect(page.locator(".worker")).to_have_count(3200)
    expect(page.locator("#verdict")).to_contain_text("1 cluster is refusing rows; 2 clusters are one failure")
    expect(page.locator(".machine")).to_have_count(400)
    expect(page.locator("#moves .bar")).to_have_count(2)
    assert page.locator("#map").bounding_box()["height"] < 600, "the map does not fit on a screen"
    shoot(page, "console-3200")

    page.unroute_all(behavior="ignoreErrors")
    assert not complaints, complaints
