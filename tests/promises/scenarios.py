"""The scenarios, each of which is a system's shape and a list of faults."""

import contextlib
from dataclasses import replace

from faults import Stuck
from machines import DROP_CALLS, EVERYDAY, REFUSE_CALLS, RESET, Shape


def scenario(*faults, shape=Shape()):
    """Each fault is the name of a method of `Director`, with its arguments."""
    return shape, [(fault,) if type(fault) is str else fault for fault in faults]


MIB, DAY = 1 << 20, 86_400
EVERY = Shape(workloads=f"{EVERYDAY} nulls family sync", pace=0.7)
SMALL_BUDGET = Shape(settings=(("missed_change_budget", "1MiB"), ("history_retention", "5s")))
SMALL_UNDO = Shape(settings=(("undo_budget", "1MiB"),))
WIDE = Shape(
    (8, 8, 8, 8, 8), settings=(("worker_memory", "256MiB"),), pace=0.3
)  # Plans differ above 32 workers.
HEALING = Shape(members=3, settings=(("heal_after", "5s"),))
RESIZING, STEPS = Shape((2, 2, 2, 2, 0)), ("copy", "switch", "catch-up", "deletion")
SHARED = Shape(
    (4, 3, 3, 3, 3), settings=(("worker_memory", "256MiB"),), workers_per_process=4, pace=0.6
)
TWIN = Shape(workloads="probe twin")
SMALL = replace(TWIN, workers=(1, 1, 1), cluster_size=3)
SLOW = Shape(workloads="probe append bank batch load pipelines")
WRITERS_FAULTS = (
    "kill_workers",
    "kill_gateway",
    "pause_workers",
    ("lose_machine", True, True),
    "cut_off",
    ("cut_all_power", "is empty"),
    ("torment", 15),
)
READERS_FAULTS = (
    ("rest", 5, 5),
    "kill_workers",
    ("kill_workers", "empty"),
    "pause_workers",
    "flip_bits",
    "cut_off",
    ("cut_all_power", "is empty"),
    ("rest", 5, 5),
)
SCENARIOS = {
    "calm": scenario(("rest", 20, 20)),
    "workers": scenario(
        "kill_workers",
        "pause_workers",
        ("kill_workers", "same", 4),
        "pause_workers",
        "kill_workers",
    ),
    "disks": scenario(
        ("kill_workers", "old"),
        ("kill_workers", "empty"),
        ("kill_workers", "empty", 3),
        ("kill_workers", "old", 2),
        "flip_bits",
    ),
    "leader": scenario(
        ("strike_council", "kill"),
        ("strike_council", "pause"),
        ("strike_council", "kill", "old"),
        ("strike_council", "kill", "empty"),
    ),
    "gateways": scenario(
        "kill_gateway",
        ("pause_gateway", 4),
        "kill_gateway",
        ("pause_gateway", 12),
        "kill_gateway",
        ("pause_gateway", 33),
    ),
    "together": scenario(*[("strike_together", how) for how in ("kill", "pause") * 2]),
    "machines": scenario(
        ("lose_machine", True),
        ("lose_machine", False, True),
        ("pause_machine", True),
        ("lose_machine", True, True),
        ("pause_machine", False),
    ),
    "partitions": scenario(
        ("cut_off", "both ways", True),
        ("cut_off", "deaf"),
        ("cut_off", "mute"),
        ("cut_off", "both ways", False),
    ),
    "long-partitions": scenario(
        ("cut_off", "both ways", None, (14, 20)),
        ("cut_off", "both ways", None, (32, 40)),
        ("cut_partly", 2, False, True, (35, 35)),
    ),
    "partial": scenario(
        ("cut_partly", 1),
        ("cut_partly", 2, False, True),
        ("cut_partly", 1, True),
        ("cut_partly", 2),
    ),
    "lossy": scenario(
        "lose_packets_and_die", ("lose_packets_and_die", False), "lose_packets_and_die"
    ),
    "full-disk": scenario(
        ("rest", 5, 5), ("fill_disk", 30 * MIB), ("fill_disk", 100 * MIB), ("fill_disk", 0)
    ),
    "bad-disk": scenario("stall_disk", "fail_disk", "stall_disk"),
    "two-down": scenario(("two_down", "kill"), ("two_down", "pause"), "lose_majority"),
    "survivor": scenario(
        ("lose_survivor", "same"), ("lose_survivor", "empty"), ("lose_survivor", "old")
    ),
    "pairs": scenario(
        ("return_stale_alone", "same"),
        ("return_stale_alone", "old"),
        ("lose_machine", None, True),
        shape=Shape((2, 2, 2), cluster_size=2),
    ),
    "three": scenario(
        ("lose_machine", True, True),
        "cut_off",
        ("cut_partly", 1),
        "lose_packets_and_die",
        ("cut_all_power", "is empty"),
        shape=Shape((2, 2, 2), cluster_size=3),
    ),
    "one-way": scenario(
        ("block_calls", DROP_CALLS, True, True),
        ("block_calls", DROP_CALLS, False, False),
        ("block_calls", REFUSE_CALLS, True, False),
        ("block_calls", REFUSE_CALLS, False, None),
    ),
    "large-packets": scenario("lose_large_packets"),
    "detour": scenario(*["pause_after_a_partition"] * 3, shape=Shape((2, 2, 2), cluster_size=3)),
    "wide": scenario(
        "kill_workers", "pause_workers", "lose_machine", "cut_off", "cut_partly", shape=WIDE
    ),
    "budget": scenario(
        "outgrow_the_record", "pause_workers", "lose_machine", "cut_off", shape=SMALL_BUDGET
    ),
    "undo": scenario(
        "kill_workers", "lose_machine", "cut_all_power", "pause_workers", shape=SMALL_UNDO
    ),
    "everything": scenario(
        *[
            ("cut_all_power", victim, ailing)
            for ailing in (False, True)
            for victim in ("comes back", "is empty", "is late")
        ]
    ),
    "torment": scenario(("torment", 25), ("rest", 4, 4), ("torment", 25)),
    "riot": scenario(("riot", 25), ("rest", 4, 4), ("riot", 25)),
    "planned": scenario("drain", "restart", "drain", ("restart", True)),
    "backup": scenario(("rest", 5, 5), ("back_up", False), ("back_up", True)),
    "mixed": scenario(),
    "redo": scenario(
        *["kill_workers"] * 5,
        "pause_workers",
        "lose_machine",
        shape=Shape(workloads="probe nulls family sync"),
    ),
    "requests": scenario(
        "kill_gateway", ("pause_gateway", 4), ("lose_machine", True), "cut_off", shape=EVERY
    ),
    "past-budget": scenario(
        ("lose_survivor", "empty", (8, 10)),
        ("lose_survivor", "old", (14, 16)),
        ("lose_survivor", "empty", (14, 16)),
        shape=SMALL_BUDGET,
    ),
    "pairs-past-budget": scenario(
        *[("lose_survivor", "empty", (8, 16))] * 3,
        shape=replace(SMALL_BUDGET, workers=(2, 2, 2), cluster_size=2),
    ),
    "damage": scenario(
        ("damage_catch_up", "survivor"),
        ("damage_catch_up", "newcomer"),
        ("damage_catch_up", "survivor"),
        ("lose_survivor", "empty", (4, 6), True),
        "require_damage",
    ),
    "foreign": scenario(
        ("start_on_foreign_directories", "council"),
        ("start_on_foreign_directories", "worker"),
        ("take_council_back", "old"),
        ("take_council_back", "empty"),
        shape=Shape(has_a_past=True),
    ),
    "one-port": scenario(
        *[
            ("block_port", role, rule)
            for role in ("gateway", "worker", "council")
            for rule in (REFUSE_CALLS, DROP_CALLS)
        ]
    ),
    "hung-disk": scenario(
        ("hang_disks", "reads"),
        ("hang_disks", "writes"),
        ("hang_disks", "reads", True),
        shape=replace(EVERY, rigged=True),
    ),
    "clocks": scenario(
        ("set_clock", 2 * DAY, True),
        ("set_clock", -60, True),
        ("set_clock", -2 * DAY, None, True),
        ("set_clock", 2 * DAY, True, True),
        shape=Shape(rigged=True),
    ),
    "replace": scenario("replace_machine", "replace_machine"),
    "salvage": scenario("salvage", "salvage", "salvage", shape=Shape(workloads="probe")),
    "two-workers": scenario(
        "salvage", "salvage", shape=Shape((1, 1, 0), cluster_size=2, workloads="probe")
    ),
    "secure": scenario(
        "intrude",
        "kill_workers",
        ("cut_partly", 2),
        ("lose_machine", True, True),
        "intrude",
        shape=Shape(secure=True),
    ),
    "upgrade": scenario(
        ("back_up", False),
        ("upgrade", False),
        ("lose_machine", True, True),
        "cut_all_power",
        # A new system of this shape would have other clusters than an old one.
        shape=Shape((1, 1, 1, 1, 2), cluster_size=3, begins_old=True),
    ),
    "upgrade-away": scenario(
        ("upgrade", True),
        ("lose_survivor", "empty"),
        ("strike_council", "kill", "empty"),
        shape=Shape(begins_old=True),
    ),
    "past": scenario(
        ("strike_council", "kill"),
        ("pause_machine", True),
        ("cut_off", "both ways", True),
        ("set_clock", -60, True),
        ("set_clock", 2 * DAY, True, True),
        ("cut_all_power", "is empty"),
        shape=Shape(workloads="probe bank past", rigged=True),
    ),
    "summaries": scenario(
        "kill_workers",
        "kill_gateway",
        ("pause_gateway", 4),
        ("lose_machine", True),
        "cut_off",
        ("torment", 15),
        shape=Shape(workloads="probe catalog past summaries"),
    ),
    "tallies": scenario(
        "kill_workers",
        ("kill_workers", "empty"),
        "pause_workers",
        "kill_gateway",
        "cut_off",
        ("cut_all_power", "is empty"),
        ("torment", 15),
        shape=Shape(workloads="probe tallies"),
    ),
    "series": scenario(
        ("back_up_changes", "kill_workers"),
        ("back_up_changes", "kill_workers", "empty"),
        ("back_up_changes", "lose_machine", True),
        ("back_up_changes", "kill_gateway"),
        shape=Shape(workloads="probe append bank batch"),
    ),
    "racks": scenario(
        *[("lose_rack", how) for how in ("power cut", "cut off", "destroy", "pause")],
        shape=Shape((1, 1, 1, 1, 2), cluster_size=3, racks="ababc"),
    ),
    "saturated": scenario(
        ("rest", 5, 5),
        "kill_workers",
        "pause_workers",
        ("kill_workers", "empty"),
        ("lose_machine", True),
        shape=Shape(workloads="probe append bank batch crowd"),
    ),
    "healed": scenario(("heal", "destroy", True), ("heal", "destroy"), shape=HEALING),
    "healed-and-back": scenario(
        ("heal", "cut off"), ("heal", "power cut"), ("heal", "cut off", True), shape=HEALING
    ),
    "half-healed": scenario(
        ("interrupt_healing", "cut off", "lose a peer"),
        ("interrupt_healing", "power cut", "lose a peer"),
        ("interrupt_healing", "power cut", "cut all power", False, 0.3),
        ("interrupt_healing", "cut off", "lose a peer", False, 0.3),
        shape=HEALING,
    ),
    "resized": scenario("resize", *(("resize", "command", it) for it in STEPS), shape=RESIZING),
    **{
        f"resized-{victim}": scenario(*(("resize", victim, it) for it in STEPS), shape=RESIZING)
        for victim in ("source", "destination", "peer", "everything")
    },
    "half-healed-leader": scenario(
        ("interrupt_healing", "cut off", "lose a peer", True), shape=HEALING
    ),
    "beyond-memory": scenario(
        ("require_more_data_than_memory", 128 * MIB),
        "kill_workers",
        ("kill_workers", "empty"),
        "pause_workers",
        "flip_bits",
        "lose_machine",
        ("cut_all_power", "is empty"),
        shape=Shape(
            (1, 1, 1, 1, 0), settings=(("worker_memory", "128MiB"),), workloads="probe bank hoard"
        ),
    ),
    "storm": scenario(("storm", 50), shape=TWIN),
    "storm-of-kills": scenario(("storm", 50, ("kill",)), shape=TWIN),
    "storm-three": scenario(("storm", 50), shape=SMALL),
    "storm-three-kills": scenario(("storm", 50, ("kill",)), shape=SMALL),
    "storm-pairs": scenario(("storm", 50), shape=replace(TWIN, workers=(2, 2, 2), cluster_size=2)),
    "storm-tight": scenario(
        ("storm", 50),
        shape=replace(
            SMALL,
            settings=(
                ("worker_memory", "192MiB"),
                ("missed_change_budget", "1MiB"),
                ("history_retention", "5s"),
            ),
        ),
    ),
    "storm-wide": scenario(
        ("storm", 50),
        shape=replace(
            TWIN, workers=(9, 9, 9, 9), members=3, settings=(("worker_memory", "256MiB"),), pace=0.5
        ),
    ),
    "narrow": scenario(
        ("narrow_links", "50mbit", "100ms", True, True),
        ("narrow_links", "10mbit", "50ms"),
        ("narrow_links", "10mbit", "200ms", True, True),
        ("narrow_links", "2mbit", "300ms", False),
        shape=TWIN,
    ),
    "bad-switch": scenario(
        *[("bad_switch", it, "drop", kill) for it in (20, 80) for kill in (False, True)], shape=TWIN
    ),
    "resets": scenario(
        ("reset_connections", 2),
        ("reset_connections", 30),
        ("bad_switch", 1, RESET),
        ("bad_switch", 1, RESET, True),
        ("bad_switch", 10, RESET),
        shape=TWIN,
    ),
    "stutter": scenario(
        ("stutter", 0.7, 0.05),
        ("freeze_all", 12),
        ("stutter", 2.2, 0.3),
        ("freeze_all", 3, False),
        ("stutter", 1.5, 0.02),
        ("freeze_all", 5),
        shape=TWIN,
    ),
    "rot": scenario(*[("rot", how) for how in ("flip", "delete", "shorten", "flip")], shape=TWIN),
    "exhausted": scenario(*["exhaust_descriptors", "exhaust_inodes"] * 2, shape=TWIN),
    "shared": scenario(
        "stop_one",
        "kill_process",
        ("hang_one_disk", "writes"),
        "pause_workers",
        ("stop_one", "empty"),
        ("cut_off", "both ways", False, (4, 6)),
        "start_beside_a_pause",
        shape=replace(SHARED, rigged=True),
    ),
    "shared-disks": scenario(
        *[("hang_one_disk", calls, stop) for stop in (False, True) for calls in ("reads", "writes")],
        ("kill_workers", "old"),
        "flip_bits",
        shape=replace(SHARED, rigged=True),
    ),
    "shared-storm": scenario(("storm", 50), shape=replace(SHARED, workloads=TWIN.workloads)),
    "shared-riot": scenario(("torment", 25), ("rest", 4, 4), ("riot", 25), shape=SHARED),
    "slow": scenario(
        ("slow_machine", False),
        ("slow_machine", True),
        ("slow_machine", None, "peer"),
        ("slow_machine", None, "itself"),
        shape=SLOW,
    ),
    "shared-slow": scenario(
        "slow_machine",
        ("slow_machine", None, "peer"),
        ("slow_machine", None, "itself"),
        shape=replace(SHARED, workloads=SLOW.workloads),
    ),
    "outlasted": scenario(
        *[("outlast", it) for it in ("kill", "pause", "leader", "power", "disk", "gateway")],
        shape=Shape(workloads="probe pipelines"),
    ),
    "pipelines": scenario("stop_alone", *WRITERS_FAULTS, shape=Shape(workloads="probe pipelines")),
    "shared-pipelines": scenario(
        "stop_one",
        "kill_process",
        *WRITERS_FAULTS,
        shape=replace(SHARED, workloads="probe pipelines"),
    ),
    "procedures": scenario(
        *WRITERS_FAULTS,
        ("pause_gateway", 14),
        "kill_gateway",
        shape=Shape(workloads="probe procedures"),
    ),
    "labels": scenario(*READERS_FAULTS, shape=Shape(workloads="probe labels")),
    "shared-labels": scenario(
        "stop_one", "kill_process", *READERS_FAULTS, shape=replace(SHARED, workloads="probe labels")
    ),
    "following": scenario(
        "follow",
        ("while_following", "kill_workers", "empty"),
        ("while_following", "strike_follower", "worker"),
        ("while_following", "lose_machine", True),
        ("while_following", "strike_follower", "everything"),
        ("while_following", "kill_gateway"),
        ("while_following", "begin_a_chain"),
        ("while_following", "strike_follower", "gateway"),
        "promote",
        shape=Shape(workloads="probe append small catalog pipelines", pace=0.7),
    ),
    "lossy-in-turn": scenario(*[("lose_packets", it) for it in (5, 15, 30, 15)], shape=TWIN),
}
MIXABLE = (
    "workers",
    "disks",
    "leader",
    "machines",
    "partitions",
    "partial",
    "lossy",
    "bad-disk",
    "survivor",
    "planned",
)


def play(name, director):
    """In `mixed`, faults of every kind follow each other as soon as all nodes serve."""
    faults = SCENARIOS[name][1]
    if name == "mixed":
        faults = director.rng.sample(
            [fault for other in MIXABLE for fault in SCENARIOS[other][1]], 10
        )
    with contextlib.suppress(Stuck):
        for method, *arguments in faults:
            if name != "mixed":
                director.rest(2, 4)
            getattr(director, method)(*arguments)
            if method == "lose_packets_and_die":
                director.rest(
                    4, 4
                )  # Its connections may be stalled for so long, whatever `status` says.
        director.rest(3, 3)
