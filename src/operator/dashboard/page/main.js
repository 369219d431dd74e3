import { getJson, hasKey, keepKey, takeKeyFromAddress } from "./api.js";
import { LONG_STALL_S, showCharts } from "./charts.js";
import { byId, bytes, element, fact, recall, remember, seconds, update } from "./elements.js";
import { showHelpers } from "./helpers.js";
import { nameOf, needsAttention, runsToShow, showChosenRun, showRuns } from "./runs.js";
import { showSteps } from "./steps.js";
import { quotaAlerts, showUsers } from "./users.js";

const REFRESH_MS = 2000;
const LATE_MS = 1500;  // The dashboard answers from memory.
const RECENT_MS = 60000;
let pool = null;
let chosenName = recall("run");  // It outlasts a filter that hides the run, and a while in which it is not listed.
let shownName = null;

function showTiles({ samples, helpers, runs, etcd, store, services_checked, failures, bears }) {
  const troubled = runs.filter(needsAttention).length;
  const recent = samples.filter((sample) => sample.unix_ms > samples.at(-1).unix_ms - RECENT_MS);
  const stall = Math.max(0, ...recent.map((sample) => sample.stall_s), ...runs.map((run) => run.worst_stall_s));
  const sum = (list, key) => list.reduce((total, item) => total + (item[key] ?? 0), 0);
  const service = (name, { ok, members_error }) => {
    if (!services_checked) return fact(name, "unknown", "warning");
    return fact(name, ...(!ok ? ["failing", "bad"] : members_error ? ["degraded", "warning"] : ["ok", "good"]));
  };
  const unsure = runs.some((run) => run.stall_unknown);
  const worst = unsure ? (stall > LONG_STALL_S ? `≥ ${seconds(stall)}` : "unknown") : stall ? seconds(stall) : "–";
  const { backlog, partial } = samples.at(-1);
  const metered = recent.filter((sample) => sample.bytes_per_s !== null);
  const staged = bytes(sum(helpers, "staged_bytes"));
  const isUnheard = helpers.some((helper) => "ms".includes(helper.marks.at(-1)));
  update(byId("tiles"),
    service("etcd", etcd),
    service("Store", store),
    fact("Active helpers", samples.at(-1).active),
    fact("Failures it can bear", `${bears.domains} of ${failures}`, bears.domains < failures ? "warning" : ""),
    fact("Running", runs.filter((run) => run.running).length),
    fact("In trouble", troubled, troubled ? "warning" : ""),
    fact("Worst stall, last minute", worst, unsure || stall > LONG_STALL_S ? "warning" : ""),
    fact("Backlog, steps", backlog === null ? "unknown" : partial.includes("backlog") ? `≥ ${backlog}` : backlog),
    fact("Intake, last minute", metered.length ? `${bytes(sum(metered, "bytes_per_s") / metered.length)}/s` : "unknown"),
    fact("Staged", isUnheard ? `≥ ${staged}` : staged),
  );
}

function showPictures() {
  showCharts(pool.samples);
  showHelpers(pool);
}

function showSimulations() {
  const runs = runsToShow(pool.runs);
  const named = (name) => runs.find((run) => nameOf(run) === name);
  const chosen = named(chosenName) ?? named(shownName) ?? runs[0];
  showRuns(runs, pool.run_count, chosen, (run) => {
    chosenName = nameOf(run);
    showSimulations();
  });
  if (chosen) shownName = nameOf(chosen);
  chosenName ??= shownName;
  remember("run", chosenName);
  showChosenRun(chosen);
  showSteps(chosen);
}

// While `stale`, nothing is known of the present, so the tiles claim nothing and the tables are dimmed.
function showAlerts(alerts, stale) {
  const notice = byId("notice");
  update(notice, ...alerts.map((text) => element("li", "", text)));
  update(byId("alert-count"), alerts.length > 1 ? `${alerts.length} alerts` : "");
  notice.hidden = alerts.length === 0;
  byId("calm").hidden = alerts.length > 0 || stale;
  document.body.classList.toggle("stale", stale);
  if (stale) byId("tiles").replaceChildren();
}

async function refresh() {
  takeKeyFromAddress();
  const late = setTimeout(showAlerts, LATE_MS, ["The dashboard has not answered yet, so this is how the pool last was."], true);
  try {
    [pool] = await Promise.all([getJson("pool"), showUsers()]).finally(() => clearTimeout(late));
  } catch (error) {
    const locked = error.status === 401;
    byId("sign-in").hidden = !locked;
    document.querySelector("main").hidden ||= locked;
    const wrongKey = hasKey() ? ["That key is wrong. A dashboard has a new one at each start, unless it is given --key-file."] : [];
    return showAlerts(locked ? wrongKey : [`The dashboard does not answer: ${error.message}`], true);
  }
  byId("sign-in").hidden = true;
  document.querySelector("main").hidden = false;
  showAlerts([...pool.alerts, ...quotaAlerts()], Boolean(pool.error));
  if (!pool.error) showTiles(pool);
  showPictures();
  showSimulations();
}

async function keepRefreshing() {
  try {
    if (!document.hidden || !pool) await refresh();
  } finally {
    setTimeout(keepRefreshing, REFRESH_MS);
  }
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  keepKey(byId("key").value);
  refresh();
};
byId("filter").value = recall("filter") ?? "";
byId("filter").oninput = () => {
  remember("filter", byId("filter").value);
  showSimulations();
};
addEventListener("hashchange", refresh);
addEventListener("visibilitychange", () => document.hidden || refresh());
addEventListener("resize", () => pool && showPictures());
keepRefreshing();
