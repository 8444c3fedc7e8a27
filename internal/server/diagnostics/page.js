const refreshIntervalMilliseconds = 2000;
const requestTimeoutMilliseconds = 8000;
const maxReportAgeMilliseconds = 6000;
const staleHeadline = "The figures are out of date";
const toneByState = {
  in_sync: "good", ready: "good", reachable: "good",
  catching_up: "warning", alone: "warning", not_ready: "warning", not_admitted: "warning", recovering: "warning", draining: "warning", warning: "warning",
  unreachable: "critical", down: "critical", fenced: "critical", critical: "critical",
  no_quorum: "critical", awaiting_peer: "warning",
};

const getElement = (id) => document.getElementById(id);

// session is null while signed out. A response for an earlier session is ignored.
let session = null;

// createElement inserts strings as text nodes, never as markup.
function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children.filter(Boolean));
  return element;
}

// setText leaves equal text alone, because a screen reader announces every change of a live region.
function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

// updateChildren keeps the nodes that have not changed, and with them the user's selection.
function updateChildren(parent, children) {
  const previousChildren = [...parent.childNodes];
  children.forEach((child, index) => {
    const previous = previousChildren[index];
    if (!previous) parent.append(child);
    else if (previous.cloneNode().isEqualNode(child.cloneNode())) updateChildren(previous, [...child.childNodes]);
    else previous.replaceWith(child);
  });
  for (const surplus of previousChildren.slice(children.length)) surplus.remove();
}

const formatName = (name) => name.replaceAll("_", " ");
const formatNumber = (value) => Math.round(value).toLocaleString("en");
const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${Math.round(count) === 1 ? "" : "s"}`;

function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const index = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), units.length - 1);
  return `${(byteCount / 1000 ** index).toFixed(index === 0 ? 0 : 1)}\u00a0${units[index]}`;
}

function formatDuration(seconds) {
  const [unitSeconds, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([length]) => seconds >= 2 * length) ?? [1, "s"];
  return `${Math.round(seconds / unitSeconds)}\u00a0${unit}`;
}

const renderState = (state, className = "") => createElement("span", `${toneByState[state] ?? ""} ${className}`, formatName(state));

function renderFacts(title, rows) {
  const items = rows.filter(Boolean).flatMap(([label, value]) => [createElement("dt", "", label), createElement("dd", "", value)]);
  return [createElement("h3", "", title), createElement("dl", "", ...items)];
}

function describeHomes(site, shardCount) {
  const { handed_off: handedOffCount, taken_over: takenOverCount } = site.shards;
  const peer = site.site === "a" ? "b" : "a";
  const describeMove = (count, destination, origin) => (count === 0 ? `at site ${origin}` : `moved to site ${destination} in ${count} of ${shardCount} shards`);
  return [[`Created at ${site.site}`, describeMove(handedOffCount, peer, site.site)], [`Created at ${peer}`, describeMove(takenOverCount, site.site, peer)]].sort();
}

function describeBacklog({ owed, rate, seconds_left: secondsLeft }) {
  if (owed.records + owed.files + owed.bytes === 0) return [["Owed to this site", "nothing"]];
  const formatAmounts = (recordCount, fileCount, byteCount, suffix) => [
    ...(recordCount > 0 ? [formatCount(recordCount, "record")] : []), ...(fileCount > 0 ? [formatCount(fileCount, "file"), formatBytes(byteCount)] : []),
  ].map((amount) => amount + suffix).join(", ");
  return [
    ["Owed to this site", formatAmounts(owed.records, owed.files, owed.bytes, "")],
    ["Catch-up rate", rate ? formatAmounts(rate.records_per_second, rate.files_per_second, rate.bytes_per_second, "/s") : "no progress measured"],
    ["Time left", secondsLeft === undefined ? "unknown" : createElement("strong", "", `about ${formatDuration(Math.ceil(secondsLeft))}`)],
  ];
}

function describeArchive(archive) {
  return [
    ["Location", archive.attachment.location],
    ["Archived", `${formatCount(archive.envelopes, "envelope")}, ${formatBytes(archive.bytes)}`],
    ["Lag", archive.lag_seconds < 1 ? "none" : formatDuration(archive.lag_seconds)],
    ["Eviction", archive.attachment.evict ? "on" : "off"],
    archive.damaged_bundles > 0 && ["Awaiting repair", formatCount(archive.damaged_bundles, "bundle")],
  ];
}

function renderNodes(nodes) {
  const renderHeader = (scope, text) => Object.assign(createElement("th", "", text), { scope });
  const rows = nodes.map((node) => {
    const cells = node.version ? [formatNumber(node.shards_led), formatBytes(node.disk_free_bytes), formatDuration(node.uptime_seconds)] : ["–", "–", "–"];
    const state = createElement("td", "", renderState(node.state), node.not_ready_reason && createElement("p", "note", node.not_ready_reason));
    return createElement("tr", "", renderHeader("row", node.name), state, ...cells.map((text) => createElement("td", "", text)));
  });
  const header = createElement("tr", "", ...["Node", "State", "Leads", "Disk free", "Uptime"].map((text) => renderHeader("col", text)));
  return createElement("table", "", createElement("thead", "", header), createElement("tbody", "", ...rows));
}

function renderSite(site, report) {
  const heading = createElement("h2", "", `Site ${site.site}`, renderState(site.state, "badge"), site.mode && site.mode !== "active" && renderState(site.mode, "badge"));
  if (site.state === "unreachable") {
    const note = createElement("p", "note", site.nodes.some((node) => node.state === "not_admitted")
      ? "No admitted node of this site answers." : `Node ${report.reported_by} cannot reach this site. It may be down or cut off, or either site may be fenced.`);
    return createElement("section", "", heading, note, createElement("h3", "", "Nodes"), renderNodes(site.nodes));
  }
  const { shards } = site;
  return createElement("section", "", heading,
    ...renderFacts("Replication", [
      ...describeBacklog(site),
      ["Witness", renderState(site.witness)],
      ["Shards serving", `${shards.led - shards.empty - shards.halted - shards.in_doubt} of ${report.shards_total}`],
      shards.detached > 0 && ["Shards detached", `${shards.detached}, of which ${shards.granted} with a grant`],
      shards.detached > 0 && ["Only at this site", `${formatNumber(shards.unconfirmed_entries)} log entries`],
    ]),
    ...renderFacts("Homes of envelopes", describeHomes(site, report.shards_total)),
    ...renderFacts("Repair and cleanup", [
      ["Files stored", formatNumber(site.files_stored)],
      ["Under-replicated", site.under_replicated === 0 ? "nothing" : `${formatNumber(site.under_replicated)} shards and file groups`],
      site.moving_shards + site.moving_file_groups > 0 && ["Moving", `${formatCount(site.moving_shards, "shard")}, ${formatCount(site.moving_file_groups, "file group")}`],
      ["Last complete backup", site.backup_time ? `${formatDuration(site.backup_age_seconds)} ago` : "none"],
      ["Cleanup rounds", formatNumber(site.gc_rounds_completed)],
    ]),
    ...(site.archive?.attachment ? renderFacts("Archive", describeArchive(site.archive)) : []),
    createElement("h3", "", `Nodes: ${site.nodes_up} of ${site.nodes.length} up`), renderNodes(site.nodes),
    createElement("p", "note", `Version ${[...new Set(site.nodes.map((node) => node.version).filter(Boolean))].join(", ")}`));
}

function chooseHeadline({ findings, sites }) {
  if (findings.length === 0) return "Healthy: both sites are in sync";
  if (findings[0].severity === "critical") return "Some requests fail";
  const answeringSites = sites.filter((site) => site.state !== "unreachable");
  if (answeringSites.length === 1) return `Site ${answeringSites[0].site} is serving alone`;
  return sites.some((site) => site.state === "catching_up") ? "Serving, and catching up" : "Serving, with warnings";
}

function setHeadline(headline, tone) {
  setText("headline", headline);
  getElement("headline").className = tone;
  document.title = `${headline} · Serafin status`;
}

function renderReport(report) {
  setHeadline(chooseHeadline(report), toneByState[report.findings[0]?.severity] ?? "good");
  setText("source", `Reported by ${report.reported_by} at ${report.time.slice(11, 19)} UTC`);
  const findings = report.findings.map((finding) => createElement("li", "",
    createElement("p", "", renderState(finding.severity, "badge"), " ", finding.summary), createElement("p", "note", `Action: ${finding.action}`)));
  updateChildren(getElement("report"), [createElement("ul", "", ...findings),
    createElement("div", "sites", ...report.sites.map((site) => renderSite(site, report)))]);
  getElement("report").className = "";
}

function markReportStale(headline) {
  setHeadline(headline, "warning");
  getElement("report").className = "stale";
}

// describeFailure completes "The node ...". refusal is the detail of a problem response, if the node has sent one.
const describeFailure = (refusal) => (refusal ? `gives no status: ${refusal.replace(/\.$/, "")}.` : "does not answer.");

// showNoAnswer also links to the page on the other nodes.
function showNoAnswer(refusal) {
  setText("error", `Node ${session.report.reported_by} ${describeFailure(refusal)} The figures below are out of date.`);
  markReportStale(refusal ? "No status" : "No answer");
  const navigation = getElement("other-nodes");
  if (navigation.hidden) {
    const nodes = session.report.sites.flatMap((site) => site.nodes).filter((node) => node.name !== session.report.reported_by);
    navigation.replaceChildren("Open this page on:", ...nodes.map((node) => Object.assign(createElement("a", "", node.name), { href: `//${node.api_address}/status` })));
  }
  navigation.hidden = false;
}

function signOut(errorText) {
  session = null;
  getElement("other-nodes").hidden = true;
  for (const id of ["report", "other-nodes", "headline", "source"]) getElement(id).replaceChildren();
  setText("error", errorText);
  document.title = "Serafin status";
  getElement("sign-in").hidden = false;
  getElement("controls").hidden = true;
  getElement("token").focus();
}

async function refreshReport(current) {
  let response, body;
  try {
    // The URL is relative, because a proxy may serve the node under a path prefix.
    response = await fetch("v1/admin/status", { headers: { Authorization: `Bearer ${current.token}` }, signal: AbortSignal.timeout(requestTimeoutMilliseconds) });
    body = await response.json();
  } catch {
    response = undefined;
  }
  if (session !== current || current.isPaused) return;
  const refusal = typeof body?.detail === "string" ? body.detail : "";
  if (response?.ok) {
    current.report = body;
    setText("error", "");
    getElement("other-nodes").hidden = true;
    renderReport(body);
    // This covers a request that hangs, and a hidden tab, which makes no requests.
    setTimeout(() => {
      if (session?.report === body && !session.isPaused && getElement("other-nodes").hidden) markReportStale(staleHeadline);
    }, maxReportAgeMilliseconds);
    if (!getElement("sign-in").hidden) {
      getElement("sign-in").hidden = true;
      getElement("controls").hidden = false;
      getElement("title").focus();
    }
  } else if (response?.status === 401 || response?.status === 403) {
    signOut(`The token was refused: ${body.detail}`);
  } else if (current.report) {
    showNoAnswer(refusal);
  } else {
    signOut(`The node ${describeFailure(refusal)}`);
  }
}

function setPaused(isPaused) {
  session.isPaused = isPaused;
  setText("pause", isPaused ? "Resume updates" : "Pause updates");
  if (session.report) markReportStale(isPaused ? "Paused" : staleHeadline);
}

getElement("sign-in").addEventListener("submit", async (event) => {
  event.preventDefault();
  const current = { token: getElement("token").value.trim() };
  getElement("token").value = "";
  if (!/^[\w.-]+$/.test(current.token)) {
    signOut("The token has characters that no token contains.");
    return;
  }
  session = current;
  setText("error", "");
  setPaused(false);
  while (session === current) {
    if (!current.isPaused && !document.hidden) await refreshReport(current);
    await new Promise((resolve) => setTimeout(resolve, refreshIntervalMilliseconds));
  }
});
getElement("pause").addEventListener("click", () => setPaused(!session.isPaused));
getElement("sign-out").addEventListener("click", () => signOut(""));
