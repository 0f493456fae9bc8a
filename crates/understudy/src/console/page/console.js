// Polls the gateway and draws what it says. Text from the server only ever becomes text nodes.

const POLL_SECONDS = 1;
const HISTORY = 60;
// Rates and waits are taken over this many polls.
const WINDOW = 5;
const MOST_LABELLED_WORKERS = 48;
const MOST_LABELLED_MACHINES = 32;
const MOST_LISTED = 5;

const STATES = { serving: "serving", catching_up: "catching up", down: "down" };
const COVERS = { two_copies: "two copies", one_copy: "one failure from refusing rows", refusing: "refusing rows" };
const KINDS = { query: "Queries", change: "Changes", commit: "Commits" };

const find = (selector) => document.querySelector(selector);
const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
const count = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
const plural = (number, noun) => `${number.toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;

function bytes(number) {
  const power = Math.floor(Math.log2(Math.max(number, 1)) / 10);
  return `${+(number / 1024 ** power).toPrecision(3)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

function duration(seconds) {
  if (seconds < 1) return `${+(seconds * 1000).toPrecision(2)} ms`;
  if (seconds >= 7200) return `${Math.round(seconds / 3600)} h`;
  return seconds < 120 ? `${seconds.toFixed(1)} s` : `${Math.round(seconds / 60)} min`;
}

// make("p.quiet", ...children)
function make(description, ...children) {
  const [tag, ...classes] = description.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  element.append(...children);
  return element;
}

function bar(fraction) {
  const filled = make("div");
  filled.style.width = `${100 * Math.min(fraction || 0, 1)}%`;
  return make("div.bar", filled);
}

async function ask(path, method = "GET") {
  // Relative to the origin, since fetch refuses an address that holds a password.
  const response = await fetch(new URL(path, location.origin + location.pathname), {
    method,
    headers: { "X-Understudy-Console": "1" },
  });
  if (!response.ok) throw new Error((await response.text()) || response.statusText);
  return response.json();
}

// The map

function drawSystem(system) {
  const workers = system.nodes.filter((node) => node.role === "worker");
  const others = system.nodes.filter((node) => node.role !== "worker");
  find("#name").textContent = system.name;
  find("#census").textContent = [
    `${plural(workers.length, "worker")} in ${plural(system.clusters.length, "cluster")}`,
    `${count(sum(workers.map((worker) => worker.rows)))} rows`,
    `${bytes(sum(workers.map((worker) => worker.stored_bytes)))} stored`,
    system.backup_age_seconds === null ? "no backup" : `backed up ${duration(system.backup_age_seconds)} ago`,
  ].join(" · ");
  drawVerdict(...judge(system.clusters, others, workers));
  drawMap(system.clusters, workers);
  drawOthers(others);
  drawAbsent(workers.filter((worker) => worker.state !== "serving"));
  drawJournals(workers.filter((worker) => worker.state !== "down"), system);
  const named = new Map(system.nodes.map((node) => [node.name, node]));
  drawMachines(system.machines, named);
  drawMoves(system.healing, named);
}

function judge(covers, others, workers) {
  const clusters = (cover) => {
    const number = covers.filter((each) => each === cover).length;
    return number ? [`${plural(number, "cluster")} ${number === 1 ? "is" : "are"} ${COVERS[cover]}`] : [];
  };
  const [refusing, exposed] = [clusters("refusing"), clusters("one_copy")];
  if (!others.some((node) => node.leader)) return ["refusing", "The council has no leader"];
  const slices = sum(workers.map((worker) => worker.slices_on_one_disk.length));
  const oneDisk = slices ? [`the latest commits to ${plural(slices, "slice")} are on one disk only`] : [];
  const words = [...refusing, ...exposed, ...oneDisk].join("; ");
  if (refusing.length) return ["refusing", words];
  return words ? ["one_copy", words] : ["two_copies", "Every row has two current copies"];
}

function drawVerdict(tone, words) {
  Object.assign(find("#verdict"), { className: tone, textContent: words });
}

function drawMap(covers, workers) {
  const map = find("#map");
  const dense = workers.length > MOST_LABELLED_WORKERS;
  const members = Map.groupBy(workers, (worker) => worker.cluster);
  map.classList.toggle("dense", dense);
  map.style.setProperty("--square", `${Math.max(6, Math.min(28, Math.floor(430 / Math.sqrt(workers.length))))}px`);
  map.style.setProperty("--columns", Math.ceil(Math.sqrt(members.get(0).length)));

  const drawWorker = (worker) => {
    const tile = make(`div.worker.${worker.state}`);
    tile.title = `${worker.name} on ${worker.host}: ${STATES[worker.state]}\ncluster ${worker.cluster}: ${COVERS[covers[worker.cluster]]}`;
    const facts = [`${count(worker.rows)} rows`, `${bytes(worker.stored_bytes)} stored`, `${bytes(worker.undo_bytes)} of undo`];
    const lines = worker.state === "serving" ? facts : [STATES[worker.state]];
    if (worker.slices_on_one_disk.length) {
      const warning = `only disk of ${plural(worker.slices_on_one_disk.length, "slice")}`;
      lines.push(warning);
      tile.title += `\n${warning}: ${worker.slices_on_one_disk.join(", ")}`;
    }
    if (!dense) tile.append(make("b", worker.name), ...lines.map((line) => make("p", line)));
    if (!dense && worker.catch_up) tile.append(bar(copied(worker)));
    return tile;
  };
  map.replaceChildren(
    ...covers.map((cover, number) => {
      const heading = dense ? [] : [make("h3", `Cluster ${number}`, make("span", COVERS[cover]))];
      return make(`div.cluster.${cover}`, ...heading, make("div.workers", ...members.get(number).map(drawWorker)));
    }),
  );
}

function drawOthers(nodes) {
  const isNotable = (node) => node.role === "council" || node.state !== "serving";
  const [named, rest] = nodes.length > 12 ? [nodes.filter(isNotable), nodes.filter((node) => !isNotable(node))] : [nodes, []];
  const note = (node) => (node.leader ? ", leader" : node.state === "serving" ? "" : `, ${STATES[node.state]}`);
  const chips = named.map((node) => make(`span.chip.${node.state}`, node.name + note(node)));
  if (rest.length) chips.push(make("span.chip.serving", plural(rest.length, "gateway")));
  find("#others").replaceChildren(...chips);
}

const copied = ({ catch_up }) => catch_up.copied_bytes / catch_up.total_bytes;

function meter(tone, name, words, fraction) {
  const label = make("div.label", name, make("span", words));
  return make(`div.${tone}`, label, ...(fraction === undefined ? [] : [bar(fraction)]));
}

function firstFew(all, draw) {
  const more = all.length > MOST_LISTED ? [make("p.quiet", `and ${all.length - MOST_LISTED} more`)] : [];
  return [...all.slice(0, MOST_LISTED).map(draw), ...more];
}

function drawMachines(machines, named) {
  const dense = machines.length > MOST_LABELLED_MACHINES;
  const drawNode = (node) => {
    const title = `${node.name}: ${STATES[node.state]}`;
    return Object.assign(make(`div.${node.state}${node.role === "worker" ? ".stores" : ""}`), { title });
  };
  const drawMachine = ({ host, leaving, nodes: names, serving, stored_bytes, free_disk_bytes }) => {
    const nodes = names.map((name) => named.get(name));
    const worst = ["down", "catching_up", "serving"].find((state) => nodes.some((node) => node.state === state));
    const count = (nodes.length ? `${serving} of ${plural(nodes.length, "node")} serving` : "no nodes") + (leaving ? ", leaving" : "");
    const lines = free_disk_bytes === null ? [count] : [count, `${bytes(stored_bytes)} stored`, `${bytes(free_disk_bytes)} free`];
    const tile = Object.assign(make(`div.machine.${worst ?? "empty"}`), { title: [host, ...lines].join("\n") });
    const squares = nodes.length > MOST_LABELLED_WORKERS ? [] : nodes;
    if (!dense) tile.append(make("b", host), make("div.nodes", ...squares.map(drawNode)), ...lines.map((line) => make("p.quiet", line)));
    return tile;
  };
  const drawRack = ([rack, its]) => make("div", ...(rack ? [make("h3", `Rack ${rack}`)] : []), make("div.machines", ...its.map(drawMachine)));
  find("#racks").classList.toggle("dense", dense);
  find("#racks").replaceChildren(...[...Map.groupBy(machines, (machine) => machine.rack)].map(drawRack));
  const [fullest] = machines.filter((it) => it.free_disk_bytes !== null).sort((a, b) => a.free_disk_bytes - b.free_disk_bytes);
  const least = fullest ? ` · least free disk ${bytes(fullest.free_disk_bytes)}, on ${fullest.host}` : "";
  find("#fleet").textContent = plural(machines.length, "machine") + least;
}

function drawMoves({ alerts, silent, rebuilds, moves }, named) {
  const draw = ({ node, to }, progress, otherwise) => {
    if (!progress?.total_bytes) return meter("catching_up", `${node} to ${to}`, otherwise);
    const { copied_bytes, total_bytes } = progress;
    return meter("catching_up", `${node} to ${to}`, `${bytes(copied_bytes)} of ${bytes(total_bytes)}`, copied_bytes / total_bytes);
  };
  const lines = [
    ...firstFew(alerts, (alert) => make("p.alert", alert)),
    ...firstFew(silent, ({ machine, seconds }) => meter("down", machine, `silent for ${duration(seconds)}`)),
    ...firstFew(rebuilds, (rebuild) => draw(rebuild, named.get(rebuild.node)?.catch_up, "not yet whole")),
    ...firstFew(moves.toSorted((a, b) => !a.total_bytes - !b.total_bytes), (move) => draw(move, move, "waiting")),
  ];
  find("#moves-panel").hidden = !lines.length;
  find("#moves").replaceChildren(...lines);
}

function drawAbsent(workers) {
  const draw = (worker) => {
    const progress = worker.catch_up;
    if (!progress) return meter(worker.state, worker.name, `${STATES[worker.state]}, on ${worker.host}`);
    const left = progress.seconds_left === null ? "" : `, ${duration(progress.seconds_left)} left`;
    return meter(worker.state, worker.name, `${bytes(progress.copied_bytes)} of ${bytes(progress.total_bytes)}${left}`, copied(worker));
  };
  const listed = firstFew(workers.toSorted((a, b) => a.state.localeCompare(b.state)), draw);
  find("#absent").replaceChildren(...(listed.length ? listed : [make("p.quiet", "Every worker is serving.")]));
}

function drawJournals(workers, system) {
  const journals = workers.flatMap((worker) => [
    [`${worker.name} undo`, worker.undo_bytes, system.undo_budget],
    [`${worker.name} missed changes`, worker.missed_change_bytes, system.missed_change_budget],
    [`${worker.name} third copies`, worker.third_copy_bytes, system.missed_change_budget],
  ]);
  const fullest = journals.filter(([, used]) => used > 0).sort((a, b) => b[1] / b[2] - a[1] / a[2]).slice(0, MOST_LISTED);
  const draw = ([name, used, budget]) =>
    meter(used > 0.8 * budget ? "one_copy" : "serving", name, `${bytes(used)} of ${bytes(budget)}`, used / budget);
  find("#journals").replaceChildren(...(fullest.length ? fullest.map(draw) : [make("p.quiet", "All are empty.")]));
}

// Waits and throughput

const samples = [];

// The buckets of what happened between two samples. A gateway that is missing from one, or has restarted, is left out.
function between(earlier, later, kind) {
  const totals = new Map();
  for (const [gateway, kinds] of Object.entries(later.waits)) {
    const before = earlier.waits[gateway]?.[kind];
    const added = before ? kinds[kind].map(([bound, number], at) => [bound, number - before[at][1]]) : [];
    if (added.some(([, number]) => number < 0)) continue;
    for (const [bound, number] of added) totals.set(bound, (totals.get(bound) ?? 0) + number);
  }
  const total = sum([...totals.values()]);
  return { buckets: [...totals], total, rate: total / ((later.at - earlier.at) / 1000) || 0 };
}

function quantile({ buckets, total }, fraction) {
  let passed = 0;
  const [bound] = buckets.find(([, number]) => (passed += number) >= total * fraction);
  return bound === null ? `over ${duration(buckets.at(-2)[0])}` : `within ${duration(bound)}`;
}

function sparkline(values) {
  const svg = (tag, attributes) => {
    const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
    Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
    return element;
  };
  const top = Math.max(...values, 1) * 1.1;
  const points = values.map((value, at) => `${(100 * at) / Math.max(values.length - 1, 1)},${99 - (98 * value) / top}`).join(" ");
  const chart = svg("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" });
  chart.append(svg("polygon", { points: `0,100 ${points} 100,100` }), svg("polyline", { points }));
  return chart;
}

function drawWaits(waits) {
  samples.push({ at: performance.now(), waits });
  samples.splice(0, samples.length - HISTORY);
  const draw = ([kind, title]) => {
    const recent = between(samples.at(-1 - WINDOW) ?? samples[0], samples.at(-1), kind);
    const words = recent.total ? `half ${quantile(recent, 0.5)}, 99% ${quantile(recent, 0.99)}` : "none lately";
    const history = samples.slice(1).map((sample, at) => between(samples[at], sample, kind).rate);
    return make("section", make("h2", title), make("strong", count(recent.rate), make("small", "a second")), sparkline(history), make("p.quiet", words));
  };
  find("#waits").replaceChildren(...Object.entries(KINDS).map(draw));
}

// Running queries. Rows are kept from one poll to the next, so that a click or an open plan is not lost.

const queryRows = new Map();

function queryRow(query) {
  const [state, time, details] = [make("td"), make("td"), make("pre")];
  const [plan, cancel] = [make("button", "Plan"), make("button.down", "Cancel")];
  const below = make("tr", Object.assign(make("td", details), { colSpan: 6 }));
  const show = (text) => {
    details.textContent = `${query.text}\n\n${text}`;
    body.append(below);
    plan.ariaExpanded = true;
  };
  const failed = (error) => show(error.message);
  plan.disabled = cancel.disabled = !query.is_own;
  plan.onclick = () => {
    if (!below.isConnected) return ask(`api/sessions/${query.pid}/plan`).then((lines) => show(lines.join("\n") || "It has no plan now."), failed);
    below.remove();
    plan.ariaExpanded = false;
  };
  cancel.onclick = () => ask(`api/sessions/${query.pid}/cancel`, "POST").catch(failed);
  const body = make("tbody", make("tr", make("td", query.pid), make("td", query.user), state, time, make("td.statement", query.text), make("td", plan, cancel)));
  const update = (now) => {
    state.textContent = now.state + (now.rows_written ? `, ${count(now.rows_written)} rows written` : "");
    state.className = now.state === "running" || now.state === "committing" ? "" : "one_copy";
    time.textContent = duration(now.seconds);
  };
  find("table").append(body);
  return { body, update };
}

function drawActivity({ sessions, active, queries, waits }) {
  drawWaits(waits);
  const running = new Map(queries.map((query) => [`${query.pid} ${query.began}`, query]));
  for (const [key, row] of queryRows) {
    if (!running.has(key) && queryRows.delete(key)) row.body.remove();
  }
  for (const [key, query] of running) {
    if (!queryRows.has(key)) queryRows.set(key, queryRow(query));
    queryRows.get(key).update(query);
  }
  find("#sessions").textContent = `${active} of ${plural(sessions, "session")}`;
  find("#no-queries").hidden = active > 0;
}

// The history. A row that has been opened stays, even when newer statements have taken its place.

const pastRows = new Map();

function pastRow(past) {
  const details = [past.text, past.error, past.plan].filter(Boolean).join("\n\n");
  const below = make("tr", Object.assign(make("td", make("pre", details)), { colSpan: 7 }));
  const button = make("button", "Details");
  button.onclick = () => {
    button.ariaExpanded = !below.isConnected;
    below.isConnected ? below.remove() : body.append(below);
  };
  const cells = [
    make("td", new Date(past.began / 1000).toLocaleTimeString()),
    make("td", past.user),
    past.sqlstate ? make("td.one_copy", `failed with ${past.sqlstate}`) : make("td", "finished"),
    make("td", duration(past.seconds)),
    make("td", past.processor_seconds === null ? "" : duration(past.processor_seconds)),
    make("td.statement", past.text),
    make("td", button),
  ];
  const body = make("tbody", make("tr", ...cells));
  return { body, began: past.began, isOpen: () => below.isConnected };
}

function drawHistory({ statements }) {
  const latest = new Map(statements.map((past) => [`${past.pid} ${past.began}`, past]));
  for (const [key, row] of pastRows) {
    if (!latest.has(key) && !row.isOpen() && pastRows.delete(key)) row.body.remove();
  }
  for (const [key, past] of latest) {
    if (!pastRows.has(key)) pastRows.set(key, pastRow(past));
  }
  const rows = [...pastRows.values()].sort((a, b) => b.began - a.began);
  find("#history-panel table").append(...rows.map((row) => row.body));
}

async function poll(path, draw) {
  const answer = await ask(path).catch((error) => drawVerdict("refusing", `No news from the gateway: ${error.message}`));
  document.body.classList.toggle("stale", !answer);
  setTimeout(() => poll(path, draw), 1000 * Math.max(POLL_SECONDS, answer?.refresh_seconds ?? 0));
  if (answer) draw(answer);
}

poll("api/map", drawSystem);
poll("api/activity", drawActivity);
poll("api/history", drawHistory);
