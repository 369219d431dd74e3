import { getJson, keepKey, takeKeyFromAddress } from "./api.js";
import { byId, bytes, fact, seconds } from "./elements.js";
import { showPool } from "./pool.js";
import { LONG_STALL_S, inOrder, isRunning, keyOf, needsAttention, showChosenRun, showRuns } from "./runs.js";
import { showSteps } from "./steps.js";

const REFRESH_MS = 2000;
const INTAKE_MS = 60000;
let pool = null;
let chosenKey = null;

function showTiles({ samples, helpers, runs }) {
  const running = runs.filter(isRunning);
  const stall = running.length ? Math.max(...running.map((run) => run.stall_s)) : null;
  const stuck = runs.filter(needsAttention).length;
  const recent = samples.filter((sample) => sample.unix_ms > samples.at(-1).unix_ms - INTAKE_MS);
  const sum = (list, key) => list.reduce((total, item) => total + (item[key] ?? 0), 0);
  byId("tiles").replaceChildren(
    fact("Active helpers", samples.at(-1)?.active ?? "–"),
    fact("Running", running.length),
    fact("Held up", stuck, stuck ? "warning" : ""),
    fact("Intake, last minute", `${bytes(sum(recent, "bytes_per_s") / (recent.length || 1))}/s`),
    fact("Worst stall", seconds(stall), stall > LONG_STALL_S ? "warning" : ""),
    fact("Staged", bytes(sum(helpers, "staged_bytes"))),
  );
}

function showSimulations() {
  const runs = inOrder(pool.runs);
  const chosen = runs.find((run) => keyOf(run) === chosenKey) ?? runs[0];
  showRuns(runs, pool.run_count, chosen, (run) => {
    chosenKey = keyOf(run);
    showSimulations();
  });
  if (!chosen) return;
  chosenKey = keyOf(chosen);
  showChosenRun(chosen);
  showSteps(chosen);
}

function showNotice(text) {
  Object.assign(byId("notice"), { textContent: text, hidden: !text });
}

async function refresh() {
  takeKeyFromAddress();
  try {
    pool = await getJson("pool");
  } catch (error) {
    const locked = error.status === 401;
    byId("sign-in").hidden = !locked;
    document.querySelector("main").hidden ||= locked;
    return showNotice(locked ? "" : `The dashboard does not answer: ${error.message}`);
  }
  byId("sign-in").hidden = true;
  document.querySelector("main").hidden = false;
  showNotice(pool.error && `The pool does not answer, so this is how it last was: ${pool.error}`);
  showTiles(pool);
  showPool(pool);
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
byId("filter").oninput = showSimulations;
addEventListener("hashchange", refresh);
addEventListener("resize", () => pool && showPool(pool));
keepRefreshing();
