// Polls /status and /metrics. Every value reaches the document through `textContent`, so text from
// the configuration or from a peer is never parsed as markup.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 3000;
/** Quantiles and the commit path cover this many polls. */
const WINDOW_POLL_COUNT = 10;
/** The width of the chart's `viewBox`. */
const CHART_SECONDS = 120;
/** The chart has a gap between two rates that are further apart. */
const MAX_CHART_STEP_SECONDS = 1.9;

const SEVERITY_CLASSES = { ok: "good", warning: "warning", critical: "bad" };
const SEVERITY_PREFIXES = { ok: "", warning: "Warning: ", critical: "Critical: " };
const COMMIT_BUCKET = /^nuvale_stage_duration_seconds_bucket\{le="(.+)",stage="commit"\}$/;

/** Recent `{status, metrics}` of one run of the node, oldest first. */
let samples = [];
/** The chart's `{seconds, rate}`, oldest first. They outlast failed polls and restarts. */
let rates = [];
let lastResponseTime;

const getElement = (id) => document.getElementById(id);
const readSeconds = () => performance.now() / 1000;
const formatCount = (count) => Math.round(count).toLocaleString("en-US");
const formatName = (name) => name.replaceAll(/[_-]/g, " ");
const canCommit = (cluster) => ["committing", "idle"].includes(cluster?.append_state);
const findOwnCause = ({ node_id, health }) => health.cluster?.unavailable_nodes[node_id];
/** A node without its enclave or its disk cannot vote, but still follows the commits. */
const mayBeCatchingUp = (status) =>
  !status.health.cluster ||
  status.state === "catching_up" ||
  ["catching_up", "awaiting_quorum", "lagging", "consensus_blocked"].includes(findOwnCause(status));
const hasWaitingEntries = (cluster) => cluster.wait_seconds >= 1;

function formatDuration(seconds) {
  if (seconds >= 1) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return `${(seconds * 1000).toFixed(seconds < 0.1 ? 1 : 0)} ms`;
}

/** Leaves equal text alone, because replacing it would clear the user's selection. */
function updateElement(element, text, className = element.className) {
  if (element.textContent !== `${text}`) element.textContent = text;
  if (element.className !== className) element.className = className;
}

function setText(id, text, className) {
  updateElement(getElement(id), text, className);
}

/** A row is an array of cells, and a cell is `[text, className]`. */
function setRows(id, rows) {
  const body = getElement(id);
  const headers = body.parentElement.tHead.rows[0].cells;
  while (body.rows.length > rows.length) body.deleteRow(-1);
  rows.forEach((cells, rowIndex) => {
    const row = body.rows[rowIndex] ?? body.insertRow();
    cells.forEach(([text, className = ""], index) => {
      const cell = row.cells[index] ?? row.insertCell();
      cell.dataset.label ??= headers[index].textContent;
      updateElement(cell, text, className);
    });
  });
}

async function fetchText(path) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(path, { cache: "no-store", signal });
  if (!response.ok) throw new Error(`/${path} returned status ${response.status}`);
  return response.text();
}

/** Maps each series, with its labels, to its value. */
function parseMetrics(text) {
  const lines = text.split("\n").filter((line) => line && !line.startsWith("#"));
  return new Map(lines.map((line) => line.split(" ")).map(([series, value]) => [series, +value]));
}

/** Cumulative `{bound, count}` buckets tell only the bounds between which a quantile lies. */
function formatQuantile(buckets, quantile) {
  const rank = quantile * buckets.at(-1).count;
  const index = buckets.findIndex(({ count }) => count >= rank);
  const [lower = { bound: 0 }, upper] = [buckets[index - 1], buckets[index]];
  if (!Number.isFinite(upper.bound)) return `over ${formatDuration(lower.bound)}`;
  const [lowerText, upperText] = [lower.bound, upper.bound].map(formatDuration);
  const [lowerNumber, lowerUnit] = lowerText.split(" ");
  return `${upperText.endsWith(` ${lowerUnit}`) ? lowerNumber : lowerText}–${upperText}`;
}

/** The tab's title shows the severity while the page is in the background. */
function renderSummary(summary, severity) {
  setText("summary", summary, SEVERITY_CLASSES[severity]);
  updateElement(document.querySelector("title"), SEVERITY_PREFIXES[severity] + getElement("title").textContent);
}

function renderHeader(status) {
  const reason = status.not_ready_reason;
  setText("title", `Nuvale node ${status.node_id}`);
  renderSummary(status.summary, status.severity);
  setText("state", formatName(findOwnCause(status) ?? status.state), `badge ${reason ? "warning" : "good"}`);
  getElement("test-ledger").hidden = !status.is_test_ledger;
  setText("problem", reason ? `This node is not ready: ${reason}.` : "");
  setText("identity", `Ledger ${status.ledger_id} · version ${status.version}`);
}

function findLeaderId({ leader_id, health: { cluster } }) {
  return canCommit(cluster) && !cluster.unavailable_nodes[leader_id] ? leader_id : undefined;
}

function describeProgress(status) {
  const { cluster } = status.health;
  if (cluster.lag_entry_count > 0 && findOwnCause(status)) return `${formatCount(cluster.lag_entry_count)} behind`;
  if (findOwnCause(status) === "awaiting_quorum") return "Not confirmed by a quorum";
  // Without a leader, entries wait in no block, where they are not counted.
  if (hasWaitingEntries(cluster)) return "More are waiting";
  return canCommit(cluster) ? `${formatCount(status.uncommitted_entry_count)} in uncommitted blocks` : "No more can commit";
}

function renderFigures(status) {
  const leaderId = findLeaderId(status);
  setText("leader", leaderId === undefined ? "None" : `Node ${leaderId}`);
  setText("view", `View ${status.view} of epoch ${status.epoch}`);
  setText("committed-size", formatCount(status.committed_size));
  setText("lag", describeProgress(status));
  setText("rate", formatCount(status.health.cluster.append_rate));
}

function renderNodes(status) {
  const { cluster } = status.health;
  const describeRole = (node) => {
    if (node.node_id === findLeaderId(status)) return ["leader", "leader"];
    return [node.is_voter ? "voter" : "standby"];
  };
  const describeState = (node) => {
    const cause = cluster.unavailable_nodes[node.node_id];
    if (cause === "disconnected" && cluster.is_connecting && !node.mismatch) return ["connecting", "warning"];
    if (cause) return [formatName(cause) + (node.mismatch ? `: ${node.mismatch}` : ""), "bad"];
    if (cluster.broken_enclave_ids.includes(node.node_id)) return ["broken enclave", "bad"];
    const impairments = cluster.impaired_nodes[node.node_id];
    return impairments ? [impairments.map(formatName).join(", "), "warning"] : ["available", "good"];
  };
  const rows = status.nodes.map((node) => [
    [node.node_id === status.node_id ? `${node.node_id} (this node)` : node.node_id],
    describeRole(node),
    describeState(node),
    [cluster.versions[node.node_id] ?? "–"],
    [node.peer_address],
    [node.client_address],
  ]);
  setRows("nodes", rows);
  setText(
    "quorum",
    `${cluster.available_voter_count} of ${cluster.voter_count} can vote. ` +
      `A commit needs ${status.quorum}` +
      (status.fast_quorum === status.quorum ? "." : `, or ${status.fast_quorum} for one round.`),
  );
}

/** New keys restore the guarantee for later epochs only. */
function describeForkRisk(evidence, maxFaulty) {
  const countNodes = (epoch) => new Set(evidence.filter((proof) => proof.epoch === epoch).map((proof) => proof.node_id)).size;
  const epochs = [...new Set(evidence.map((proof) => proof.epoch))].filter((epoch) => countNodes(epoch) > maxFaulty);
  const describeEpoch = (epoch) => `The ledger may have forked in epoch ${epoch}, whose evidence names too many nodes.`;
  return epochs.map(describeEpoch).join(" ");
}

function renderEvidence({ evidence, health }) {
  setText("fork-risk", describeForkRisk(evidence, health.cluster.max_faulty));
  const rows = evidence.map((proof) => [
    [proof.node_id],
    [formatName(proof.kind)],
    [proof.epoch],
    proof.is_key_in_use ? ["in use", "bad"] : ["replaced", "good"],
  ]);
  setRows("evidence", rows);
  getElement("evidence-table").hidden = evidence.length === 0;
  getElement("no-evidence").hidden = evidence.length > 0;
}

function describeLatency(cluster, buckets, hasInterval) {
  // The histogram learns of a wait only when it ends.
  if (hasWaitingEntries(cluster)) return [`over ${formatDuration(cluster.wait_seconds)}`, "Entries are waiting"];
  if (!hasInterval) return ["–", "Not measured yet"];
  if (buckets.at(-1).count === 0) return ["–", "No commits via this node"];
  return [formatQuantile(buckets, 0.99), `Median ${formatQuantile(buckets, 0.5)}`];
}

function renderActivity(first, last) {
  const getIncrease = (series) => last.metrics.get(series) - first.metrics.get(series);
  const buckets = [...last.metrics.keys()].flatMap((series) => {
    const bound = COMMIT_BUCKET.exec(series)?.[1];
    return bound ? [{ bound: +bound, count: getIncrease(series) }] : [];
  });
  const hasInterval = first !== last;
  const [latency, latencyDetail] = describeLatency(last.status.health.cluster, buckets, hasInterval);
  setText("latency", latency);
  setText("latency-detail", latencyDetail);

  const oneRoundCount = getIncrease('nuvale_commits_total{path="one_round"}');
  const commitCount = oneRoundCount + getIncrease('nuvale_commits_total{path="two_rounds"}');
  const percentage = Math.floor((100 * oneRoundCount) / commitCount);
  const [path, share] = percentage >= 50 ? ["One round", percentage] : ["Two rounds", 100 - percentage];
  setText("path", commitCount > 0 ? path : "–");
  const emptyDetail = hasInterval ? "No recent commits" : "Not measured yet";
  setText("path-detail", commitCount > 0 ? `${share}% of commits` : emptyDetail);
}

function renderChart() {
  const startSeconds = readSeconds() - CHART_SECONDS;
  rates = rates.filter(({ seconds }) => seconds >= startSeconds);
  const maxRate = Math.max(0, ...rates.map(({ rate }) => rate));
  const formatPoint = ({ seconds, rate }) => `${seconds - startSeconds},${100 - (100 * rate) / (maxRate || 1)}`;
  const areas = rates.slice(1).flatMap((end, index) => {
    const start = rates[index];
    const corners = [{ ...start, rate: 0 }, start, end, { ...end, rate: 0 }];
    return end.seconds - start.seconds > MAX_CHART_STEP_SECONDS ? [] : [`M${corners.map(formatPoint).join(" ")}Z`];
  });
  getElement("chart").setAttribute("d", areas.join(""));
  setText("chart-scale", `Last 2 minutes, peak ${formatCount(maxRate)}`);
}

function renderSample(sample) {
  const { status } = sample;
  const { cluster } = status.health;
  const hasRestarted = status.uptime_seconds < samples.at(-1)?.status.uptime_seconds;
  // The commits since the previous sample may be catch-up.
  const wasBehind = samples.length > 0 && mayBeCatchingUp(samples.at(-1).status);
  samples = hasRestarted || wasBehind ? [sample] : [...samples.slice(-WINDOW_POLL_COUNT), sample];
  lastResponseTime = new Date();
  const isUnknown = !cluster || cluster.append_state === "unknown";
  Object.assign(document.querySelector("main"), { hidden: isUnknown, className: "" });
  renderHeader(status);
  if (isUnknown) return;
  rates.push({ seconds: readSeconds(), rate: cluster.append_rate });
  renderFigures(status);
  renderNodes(status);
  renderEvidence(status);
  renderActivity(samples[0], sample);
}

function renderFailure() {
  const summary = "This node does not respond, so it cannot tell whether appends are committing.";
  const time = lastResponseTime?.toISOString().slice(0, 19).replace("T", " ");
  renderSummary(`${summary} Runbook: Node not ready (docs/operate/runbooks.md).`, "critical");
  setText("state", "unreachable", "badge bad");
  setText("problem", time ? `The values below are from ${time} UTC.` : "");
  document.querySelector("main").className = "stale";
}

async function refreshPage() {
  const responses = [fetchText("status").then(JSON.parse), fetchText("metrics").then(parseMetrics)];
  try {
    await Promise.all(responses).then(([status, metrics]) => renderSample({ status, metrics }), renderFailure);
    renderChart();
  } finally {
    setTimeout(refreshPage, POLL_INTERVAL_MS);
  }
}

refreshPage();
