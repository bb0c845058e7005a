// Asks for the cluster's summary, and draws it. The charts begin when the page is opened.

const POLL_MS = 300;
const CHART_MS = 120_000;
// Workers and clients report a few times a second, so rates are taken over a longer span.
const RATE_MS = 2000;
// A chart has a gap wherever no summary came for this many polls.
const MAX_MISSED_POLLS = 5;
const NOTABLE_LULL_MS = 2000;
const LEAST_VERSIONS_SHOWN = 16;
// With more machines each is a small square, and only this many of a zone's troubled ones are named.
const MAX_LABELLED_NODES = 24, MAX_NAMED_IN_A_ZONE = 3;

const $ = (id) => document.getElementById(id);
const samples = [];
let shown = null, shownAt = null, hasMissed = false, gapEndedAt = 0;

function element(tag, text, properties = {}) {
  return Object.assign(document.createElement(tag), { textContent: text, ...properties });
}

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const count = (n, noun) => `${n.toLocaleString("en")} ${noun}${n === 1 ? "" : "s"}`;
const round = (n) => Number(n.toPrecision(2));
const time = (us) => (us < 1e3 ? `${round(us)} µs` : us < 1e6 ? `${round(us / 1e3)} ms` : `${round(us / 1e6)} s`);
function duration(ms) {
  const [unit, each] = [["days", 86_400_000], ["h", 3_600_000], ["min", 60_000]].find(([, each]) => ms >= 2 * each) ?? ["s", 1000];
  return `${Math.floor(ms / each)} ${unit}`;
}
// A histogram says only which bucket a time is in. Its last has no bound, and is drawn at twice the one before.
const bucket = (us) => (us > shown.bounds_us.at(-1) ? `over ${time(us / 2)}` : `≤ ${time(us)}`);
// A large cluster's status is more work for its leader.
const pollMs = () => POLL_MS + (shown?.shards ?? 0) / 8;
function bytes(n) {
  const unit = Math.min(4, Math.floor(Math.log2(Math.max(n, 1)) / 10));
  return `${Number((n / 1024 ** unit).toPrecision(3))} ${["B", "KiB", "MiB", "GiB", "TiB"][unit]}`;
}

// A canvas, cleared, with the page's colours and its size in CSS pixels.
function surface(id) {
  const canvas = $(id), { clientWidth: width, clientHeight: height } = canvas;
  [canvas.width, canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = "12px system-ui, sans-serif";
  const colour = (name) => {
    canvas.style.color = `var(--${name})`;
    return getComputedStyle(canvas).color;
  };
  return { pen, width, height, colour };
}

// Room for nine digits, which is about a year and a half of versions.
const AXIS_WIDTH = 80;

function drawVersions({ columns, shards }) {
  const { pen, width, height, colour } = surface("versions");
  // A shard that is out of service is frozen at an old cut, which must not set the scale.
  const cut = columns.filter((it) => it.state !== "out").map(({ versions: [committed] }) => committed);
  const highest = Math.max(...columns.flatMap((it) => it.versions)), lowest = Math.min(highest, ...cut);
  const span = Math.max(LEAST_VERSIONS_SHOWN, (highest - lowest) * 1.4);
  const floor = height - 18, top = highest + span / 12;
  const y = (version) => Math.min(floor, Math.max(0, ((top - version) / span) * floor));
  const step = (width - AXIS_WIDTH) / columns.length, gap = step >= 5 ? 1 : 0;
  const colours = Object.fromEntries(["open", "persisted", "committed", "bad", "text"].map((it) => [it, colour(it)]));
  const line = new Path2D();
  for (const [at, { state, versions: [committed, persisted, open] }] of columns.entries()) {
    const [left, right] = [at, at + 1].map((it) => Math.round(AXIS_WIDTH + it * step));
    const fill = (name, from) => {
      pen.fillStyle = colours[name];
      pen.fillRect(left, from, right - left - gap, floor - from);
    };
    fill("open", y(open));
    if (state !== "well") fill("bad", 0);
    fill("persisted", y(persisted));
    fill("committed", y(committed));
    line.lineTo(left, y(committed));
    line.lineTo(right, y(committed));
  }
  Object.assign(pen, { strokeStyle: colours.text, lineWidth: 2 }).stroke(line);

  pen.fillStyle = colour("faint");
  pen.fillText("shard 0", AXIS_WIDTH, height - 3);
  pen.textAlign = "right";
  pen.fillText(`shard ${shards - 1}`, width, height - 3);
  const tick = 4 * 2 ** Math.floor(Math.log2(span / LEAST_VERSIONS_SHOWN));
  for (let version = Math.floor(highest / tick) * tick; version >= 0 && y(version) < floor; version -= tick) {
    pen.fillText(version, AXIS_WIDTH - 8, y(version) + 4);
  }
  Object.assign(pen, { fillStyle: "#fff", textAlign: "left" }).fillText("the cut", AXIS_WIDTH + 6, y(columns[0].versions[0]) + 16);
}

$("versions").onpointermove = ({ offsetX, target }) => {
  const columns = shown?.columns ?? [];
  const column = columns[Math.floor(((offsetX - AXIS_WIDTH) / (target.clientWidth - AXIS_WIDTH)) * columns.length)];
  if (!column) return $("pointed").replaceChildren();
  const { shard, node, versions: [committed, persisted, open] } = column, members = Math.ceil(shown.shards / columns.length);
  $("pointed").textContent = `Shard ${shard}${members > 1 ? ` (the worst of the ${members} in this column)` : ""}, ` +
    `on node ${node}: committed ${committed}, persisted ${persisted}, open ${open}`;
};

// The bound of its bucket, from two readings of a histogram's counts, which start again with each new leader.
function p99(bounds, before, after) {
  const counts = after.map((n, at) => n - before[at]);
  let left = counts.reduce((a, b) => a + b) * 0.99;
  if (left <= 0 || counts.some((n) => n < 0)) return null;
  for (const [at, n] of counts.entries()) {
    if (n >= left) return bounds[at] ?? 2 * bounds[at - 1];
    left -= n;
  }
}

function addSample(cluster) {
  const at = performance.now(), last = samples.at(-1);
  // A count is missing while one of its shards is being loaded, and may then be lower.
  const grown = cluster.columns.map(({ operations: n }, at) => Math.max(0, n - (shown?.columns[at]?.operations ?? n)));
  const operations = (last?.operations ?? 0) + grown.reduce((a, b) => a + b);
  const { reply_counts, commit_counts, bounds_us, memory_bytes: memory } = cluster;
  const then = samples.findLast((it) => at - it.at >= RATE_MS) ?? samples[0];
  const isAfterGap = last !== undefined && (hasMissed || at - last.at > MAX_MISSED_POLLS * pollMs());
  // An average over a gap would be the rate of no moment that the chart shows.
  if (isAfterGap) gapEndedAt = at;
  hasMissed = false;
  samples.push({
    at, operations, reply_counts, commit_counts, memory, isAfterGap,
    rate: then && then.at >= gapEndedAt && at - then.at > RATE_MS / 2 ? ((operations - then.operations) * 1000) / (at - then.at) : null,
    reply: then ? p99(bounds_us, then.reply_counts, reply_counts) : null,
    commit: then ? p99(bounds_us, then.commit_counts, commit_counts) : null,
  });
  while (at - samples[0].at > CHART_MS) samples.shift();
}

function drawChart(id, format) {
  const { pen, width, height, colour } = surface(id), last = samples.at(-1);
  $(`${id}-now`).textContent = last[id] == null ? "–" : format(last[id]);
  const most = Math.max(1, ...samples.map((it) => it[id] ?? 0));
  const span = Math.max(CHART_MS / 8, last.at - samples[0].at);
  let isDrawing = false;
  for (const sample of samples) {
    const point = [width * (1 - (last.at - sample.at) / span), height - 2 - (sample[id] / most) * (height - 20)];
    if (!isDrawing || sample.isAfterGap) pen.moveTo(...point);
    isDrawing = sample[id] != null;
    // A sample with no neighbours shows as a dot.
    if (isDrawing) pen.lineTo(point[0] + 0.1, point[1]);
  }
  Object.assign(pen, { strokeStyle: colour("committed"), lineWidth: 2, lineJoin: "round", lineCap: "round" }).stroke();
  pen.fillStyle = colour("rule");
  pen.fillRect(0, height - 1, width, 1);
  pen.fillStyle = colour("faint");
  if (most > 1) pen.fillText(`highest in ${Math.round(span / 1000)} s: ${format(most)}`, 0, 12);
}

// Replacing what has not changed would lose the reader's selection and tooltip.
function update(id, data, build) {
  const target = id.startsWith("#") ? document.querySelector(id) : $(id), key = JSON.stringify(data);
  if (target.key !== key) target.replaceChildren(...build());
  target.key = key;
}

const nodesIn = (zones) => zones.flatMap((zone) => zone.nodes);

// As in "333 silent, 2 draining".
function troubles(nodes) {
  const states = Map.groupBy(nodes.filter(([, state]) => state !== "up"), ([, state]) => state);
  return [...states].map(([state, all]) => `${all.length.toLocaleString("en")} ${state}`);
}

function showMachines({ zones, leader }) {
  const isMany = nodesIn(zones).length > MAX_LABELLED_NODES;
  const tile = ([id, state, shards], isSmall) => {
    const facts = [state !== "up" && state, count(shards, "shard"), id === leader && "leads"];
    const title = `node ${id}: ${facts.filter(Boolean).join(", ")}`;
    return element(isSmall ? "i" : "span", isSmall ? "" : title, { className: state, title });
  };
  const group = (nodes, isSmall) => {
    const tiles = element("div", "", { className: isSmall ? "small" : "" });
    tiles.append(...nodes.map((node) => tile(node, isSmall)));
    return tiles;
  };
  update("zones", [zones, leader], () => zones.flatMap(({ name, nodes }) => {
    if (!isMany) return name === null ? [group(nodes)] : [element("h3", `zone ${name}`), group(nodes)];
    const title = `${name === null ? "" : `zone ${name}: `}${[count(nodes.length, "node"), ...troubles(nodes)].join(", ")}`;
    const troubled = nodes.filter(([, state]) => state !== "up");
    return [element("h3", title), group(nodes, true), group(troubled.slice(0, MAX_NAMED_IN_A_ZONE))];
  }));
}

// The coordinator speaks of shards and workers, so it never says this itself.
function lostZones({ zones }) {
  const lost = zones.filter(({ name, nodes }) => name !== null && nodes.length > 1 && nodes.every(([, state]) => state === "silent"));
  return lost.map(({ name, nodes }) => ({ what: `All ${nodes.length} nodes of zone ${name} are silent.`, advice: "Check its power and its network." }));
}

function row(cells, className = "") {
  const row = element("tr", "", { className });
  for (const cell of cells) row.appendChild(element("td", "")).append(cell);
  return row;
}

function showRollbacks({ rollbacks, lost_operations }) {
  $("lost").textContent = rollbacks.length ? `In all, at least ${count(lost_operations, "answered operation")} lost. A session counts once it is next used.` : "";
  [$("rollbacks").hidden, $("no-rollbacks").hidden] = [!rollbacks.length, rollbacks.length > 0];
  update("#rollbacks tbody", rollbacks, () => rollbacks.map(({ at_ms, cause, failed_shards, lost_operations, sessions }) => {
    const cost = [
      lost_operations !== null && `${count(lost_operations, "operation")} lost`,
      sessions !== null && `${count(sessions, "session")} told`,
      `${count(failed_shards, "shard")} reloaded`,
    ];
    return row([new Date(at_ms).toLocaleString(), cause || "An earlier leader's log has the cause.", cost.filter(Boolean).join(", ")]);
  }));
}

// Where shards share a column, it has the busiest one's rate.
function drawRates({ columns, shards, busiest }) {
  const { pen, width, height, colour } = surface("rates");
  const most = Math.max(1, ...columns.map(({ rate }) => rate?.[0] ?? 0));
  const floor = height - 18, step = width / columns.length, gap = step >= 5 ? 1 : 0;
  pen.fillStyle = colour("committed");
  for (const [at, { rate }] of columns.entries()) {
    const tall = rate ? Math.max(1, (rate[0] / most) * (floor - 18)) : 0;
    pen.fillRect(at * step, floor - tall, step - gap, tall);
  }
  pen.fillStyle = colour("faint");
  if (busiest.length) pen.fillText(`highest: ${compact.format(most)}`, 0, 12);
  pen.fillText("shard 0", 0, height - 3);
  Object.assign(pen, { textAlign: "right" }).fillText(`shard ${shards - 1}`, width, height - 3);
  const named = busiest.map(([shard, node, rate]) => `shard ${shard} on node ${node} (${compact.format(rate)})`);
  $("busiest").textContent = named.length ? `Busiest: ${named.join(", ")}.` : "";
}

$("rates").onpointermove = ({ offsetX, target }) => {
  const rate = shown?.columns[Math.floor((offsetX / target.clientWidth) * shown.columns.length)]?.rate;
  target.title = rate ? `shard ${rate[1]}: ${rate[0].toLocaleString("en")} a second` : "";
};

// It is null for a reader who may not see them.
function showKeys(keys) {
  [$("login").hidden, $("no-keys").hidden, $("keys").hidden] = [keys !== null, keys?.length !== 0, !keys?.length];
  update("#keys tbody", keys, () => (keys ?? []).map(({ name, database, shard, calls }) =>
    row([database ? `${name} (database ${database})` : name, shard, compact.format(calls)])));
}

function showWorkers({ fullest, workers }) {
  const most = Math.max(1, ...fullest.map(({ used }) => used));
  update("#workers tbody", fullest, () => fullest.map(({ node, index, used, limit, resident, is_full }) => {
    // Past 7/8 the leader tries to make room.
    const scale = limit === null ? { max: most } : { max: limit, low: (limit * 7) / 8, high: (limit * 15) / 16, optimum: 0 };
    const sizes = [bytes(used), limit === null ? "none" : bytes(limit), resident === null ? "–" : bytes(resident)];
    return row([`${node}/${index}${is_full ? " full" : ""}`, element("meter", "", { ...scale, value: used }), ...sizes], is_full ? "alarm" : "");
  }));
  $("more-workers").textContent = workers > fullest.length ? `These are the fullest of ${workers.toLocaleString("en")}.` : "";
}

// As in "Nodes 3, 5 and 9 more are".
function nodesAre(ids) {
  const more = ids.length - MAX_NAMED_IN_A_ZONE;
  return ids.length === 1 ? `Node ${ids[0]} is` : `Nodes ${ids.slice(0, MAX_NAMED_IN_A_ZONE).join(", ")}${more > 0 ? ` and ${more} more` : ""} are`;
}

function ailingNodes(paused, cluster) {
  const sick = nodesIn(cluster?.zones ?? []).filter(([, state]) => state === "sick").map(([id]) => id);
  return [
    paused.length && { what: `${nodesAre(paused)} paused.`, advice: "Look for a stop signal, a debugger or a frozen container." },
    sick.length && { what: `${nodesAre(sick)} sick: slow, or often pausing.`, advice: "Shards come back once it has been well for a while." },
  ].filter(Boolean);
}

function show({ healthy, problems, more_problems, paused = [], no_commit_ms, hot_keys, cluster }) {
  Object.assign($("health"), { textContent: healthy ? "Healthy" : "Not healthy", className: healthy ? "good" : "bad" });
  document.title = `Tidemark: ${$("health").textContent.toLowerCase()}`;
  if (more_problems) problems.push({ what: `And ${more_problems} more.`, advice: "Run tidemark status." });
  if (cluster) problems.unshift(...lostZones(cluster));
  problems.unshift(...ailingNodes(paused, cluster));
  // A cluster that nobody writes to commits nothing either.
  const lull = no_commit_ms >= NOTABLE_LULL_MS ? `Nothing has committed for ${duration(no_commit_ms)}.` : "";
  Object.assign($("lull"), { textContent: lull, className: healthy ? "" : "alarm" });
  update("problems", problems, () => problems.map(({ what, others, advice }) => {
    const like = others ? `, and ${others.toLocaleString("en")} more like it` : "";
    const item = element("li", `${what[0].toUpperCase()}${what.slice(1).replace(/\.$/, "")}${like}.`);
    item.append(element("small", advice));
    return item;
  }));
  Object.assign(document.querySelector("main"), { className: cluster ? "" : "stale", hidden: !cluster && !shown });
  if (!cluster) {
    hasMissed = true;
    if (shown) $("headline").textContent = `What follows is from ${shownAt.toLocaleTimeString()}`;
    return;
  }
  $("headline").textContent = `${cluster.serving.toLocaleString("en")} of ${count(cluster.shards, "shard")} serve, on ` +
    `${count(nodesIn(cluster.zones).length, "node")} · ${cluster.keys === null ? "" : `${count(cluster.keys, "key")} · `}world-line ${cluster.worldline}`;
  $("verdict").textContent = cluster.verdict;
  addSample(cluster);
  [shown, shownAt] = [cluster, new Date()];
  drawVersions(cluster);
  Object.entries({ rate: compact.format, reply: bucket, commit: bucket, memory: bytes }).forEach((it) => drawChart(...it));
  drawRates(cluster);
  showKeys(hot_keys);
  showWorkers(cluster);
  showMachines(cluster);
  showRollbacks(cluster);
}

async function fetchSummary() {
  try {
    // A URL that holds the token is no good as a base for others.
    const address = `${location.origin}${location.pathname}summary.json`;
    return await (await fetch(address, { signal: AbortSignal.timeout(5000) })).json();
  } catch {
    const advice = "Check that it is running, or open this page on another node.";
    return { healthy: false, problems: [{ what: "This node does not answer.", advice }] };
  }
}

for (;;) {
  if (!document.hidden) show(await fetchSummary());
  await new Promise((resolve) => setTimeout(resolve, pollMs()));
}
