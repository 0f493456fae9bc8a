"""An Elle-style checker for list-append histories. check(txns, final) yields (anomaly, detail).

A list reveals the order of its appends, hence the ww, wr and rw dependencies between transactions.
A transaction of unknown outcome counts as committed once someone else has seen any of its appends;
it may have committed at any time after it began, so no real-time edge leaves it.
"""

import bisect, collections

WW, WR, RT, RW = range(4)
NAMES = "ww", "wr", "rt", "rw"


def check(txns, final=None):
    """final: a committed read of every key, begun after all the other transactions had ended."""
    writer, last = {}, {}
    for t in txns:
        for op, k, x in t.ops:
            if op == "a":
                writer[k, x], last[t, k] = t, x

    reads = []  # (transaction, key, the list as others had left it)
    for t in txns:
        mine, first = collections.defaultdict(tuple), {}
        for op, k, v in t.ops:
            if op == "a":
                mine[k] += (v,)
                continue
            cut = len(v) - len(mine[k])
            if v[cut:] != mine[k]:
                yield (
                    "internal",
                    f"{t} does not see its own appends {mine[k]} at the end of {k}: {v[-5:]}",
                )
            elif first.get(k) != v[:cut]:
                if k in first and t.outcome == "ok":
                    yield "internal", f"{t} read {k} as ..{first[k][-3:]}, then as ..{v[:cut][-3:]}"
                first[k] = v[:cut]
                reads.append((t, k, first[k]))

    # No read may show uncommitted data, not even a read by a transaction that later failed.
    committed, examined = {t for t in txns if t.outcome == "ok"}, set()
    for t, k, v in reads:
        if (k, v) not in examined:
            examined.add((k, v))
            if len(set(v)) < len(v):
                yield "duplicate", f"{t} read {k} with an element twice"
            for x in v:
                w = writer.get((k, x))
                if w is None:
                    yield "garbage", f"{t} read {x!r} in {k}, which nobody wrote"
                elif w.outcome == "fail":
                    yield (
                        "G1a",
                        f"{t} read {x} in {k} from {w}, which ended with {w.error or 'a rollback'}",
                    )
                else:
                    committed.add(w)
        if v and (w := writer.get((k, v[-1]))):
            if w is t:
                yield "internal", f"{t} read its own append to {k} before making it"
            elif last[w, k] != v[-1]:
                yield "G1b", f"{t} read {k} between two appends of {w}"
            elif w.t_commit and t.t1 < w.t_commit:
                yield "dirty-read", f"{t} read {v[-1]} in {k} before {w} asked to commit"

    if final:
        kept = {(k, x) for _, k, v in final.ops for x in v}
        for (k, x), w in writer.items():
            if w in committed and (k, x) not in kept:
                yield (
                    "lost-write" if w.outcome == "ok" else "partial-commit",
                    f"{x} in {k} from {w} is gone",
                )

    reads = [r for r in reads if r[0] in committed]
    order = collections.defaultdict(tuple)
    for _, k, v in reads:
        order[k] = max(order[k], v, key=len)
    graph = collections.defaultdict(dict)

    def edge(a, b, kind):
        if a is not b and a in committed and b in committed:
            graph[a][b] = min(kind, graph[a].get(b, kind))

    for k, v in order.items():
        for x, y in zip(v, v[1:]):
            edge(writer.get((k, x)), writer.get((k, y)), WW)
    for t, k, v in reads:
        if order[k][: len(v)] != v:
            yield (
                "incompatible-order",
                f"{t} read {k} as ..{v[-4:]}, not a prefix of its longest reading",
            )
            continue
        if v:
            edge(writer.get((k, v[-1])), t, WR)
        if len(v) < len(order[k]):
            edge(t, writer.get((k, order[k][len(v)])), RW)

    found = list(cycles(graph))
    yield from found
    if (
        not found
    ):  # Real time, through a chain of clock nodes: node i stands for the i-th acknowledgement.
        acked = sorted((t for t in committed if t.outcome == "ok"), key=lambda t: t.t1)
        ends = [t.t1 for t in acked]
        for i, t in enumerate(acked):
            graph[t][i] = graph[i][i + 1] = RT
        for t in committed:
            if i := bisect.bisect_left(ends, t.t0):
                graph[i - 1][t] = RT
        for group in components(graph, RW):
            start = next(n for n in group if type(n) is not int)
            yield "realtime", describe(graph, path(graph, start, start, group, RW))


def cycles(graph):
    for group in components(graph, WW):
        start = next(iter(group))
        yield "G0", describe(graph, path(graph, start, start, group, WW))
    for limit in WR, RW:
        for group in components(graph, limit)[:300]:
            seen = set()
            for a, b in [
                (a, b)
                for a in group
                for b, kind in graph[a].items()
                if kind == limit and b in group
            ][:50]:
                back = path(graph, b, a, group, WR)
                name = "G1c" if limit == WR else "G-single" if back else "G2"
                if name not in seen:
                    seen.add(name)
                    yield name, describe(graph, [a] + (back or path(graph, b, a, group, RW)))


def components(graph, limit):
    """Strongly connected components of two or more nodes, over edges of kind <= limit
    (Kosaraju)."""
    reverse, finished, seen = collections.defaultdict(list), [], set()
    for root in list(graph):
        stack = [] if root in seen else [(root, iter(graph[root].items()))]
        seen.add(root)
        while stack:
            a, edges = stack[-1]
            for b, kind in edges:
                if kind <= limit:
                    reverse[b].append(a)
                    if b not in seen:
                        seen.add(b)
                        stack.append((b, iter(graph[b].items())))
                        break
            else:
                finished.append(stack.pop()[0])
    groups = []
    for root in reversed(finished):
        group = [root] if root in seen else []
        seen.discard(root)
        for a in group:
            fresh = [b for b in reverse[a] if b in seen]
            seen.difference_update(fresh)
            group += fresh
        if len(group) > 1:
            groups.append(set(group))
    return groups


def path(graph, start, goal, group, limit):
    """The shortest non-empty path inside group, or None."""
    parent, queue = {start: None}, [start]
    for a in queue:
        for b, kind in graph[a].items():
            if kind <= limit and b == goal:
                nodes = [b, a]
                while parent[nodes[-1]] is not None:
                    nodes.append(parent[nodes[-1]])
                return nodes[::-1]
            if kind <= limit and b in group and b not in parent:
                parent[b] = a
                queue.append(b)


def describe(graph, nodes):
    return (
        " ".join(
            f"{a} -{NAMES[graph[a][b]]}->" for a, b in zip(nodes, nodes[1:]) if type(a) is not int
        )
        + " (start)"
    )
