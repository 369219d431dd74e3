// The table of simulations, and the steps that the chosen one waits for.

import { LONG_STALL_S } from "./charts.js";
import { bars, byId, bytes, element, ratio, seconds, update } from "./elements.js";

const LULL_S = 5;
const TONES = {
  blocked: "bad", problem: "bad", unknown: "bad", "held up": "warning", behind: "warning", slow: "warning",
  incomplete: "warning", running: "good",
};

export const nameOf = (run) => JSON.stringify([run.name, run.run]);
export const keyOf = (run) => JSON.stringify([run.name, run.run, run.uid]);  // Tells it from a namesake.
export const needsAttention = (run) => run.troubles.length > 0;

// Those that pass the filter, in order.
export function runsToShow(runs) {
  const filter = byId("filter").value.toLowerCase();
  const passing = runs.filter((run) => `${run.name} ${run.run} ${run.owner}`.toLowerCase().includes(filter));
  const { compare } = new Intl.Collator("en", { numeric: true });
  const hasLeftBlocks = (run) => run.state === "closed" && run.open.length > 0;
  return passing.sort((a, b) => needsAttention(b) - needsAttention(a) || a.rank - b.rank ||
    hasLeftBlocks(b) - hasLeftBlocks(a) || compare(a.name, b.name) || compare(b.run, a.run));
}

function cellsOf(run) {
  const state = run.state === "closed" && run.open.length ? "closed, incomplete" : run.state;
  const stall = run.stall_s === null && run.stall_unknown ? "unknown" : seconds(run.stall_s);
  return [
    element("td", "", run.name, " ", element("span", "dim", run.run)),
    element("td", "", element("span", `chip ${TONES[run.state] ?? "quiet"}`, state)),
    element("td", "number", run.steps ?? "–"),
    element("td", run.stall_s > LONG_STALL_S ? "number warning" : "number", stall),
    element("td", "", bars(run.stalls_s, 16)),
    element("td", "number", run.lag_s === null && run.backlog !== 0 ? "unknown" : seconds(run.lag_s)),
    element("td", "number", run.backlog ?? "unknown"),
    element("td", "number", ratio(run.raw_bytes, run.encoded_bytes)),
  ];
}

// Moving a row would take the focus or a selection from it, so such a row lets the others pass.
function place(body, row, i) {
  const isHeld = row.isConnected && (row.contains(document.activeElement) || getSelection().containsNode(row, true));
  while (body.children[i] !== row) {
    if (isHeld) body.append(body.children[i]);
    else body.insertBefore(row, body.children[i] ?? null);
  }
}

// Rows are kept from one refresh to the next.
export function showRuns(shown, total, chosen, choose) {
  const body = byId("runs");
  const old = new Map([...body.children].map((row) => [row.dataset.key, row]));
  shown.forEach((run, i) => {
    const row = old.get(keyOf(run)) ?? element("tr");
    Object.assign(row, { tabIndex: 0, ariaSelected: run === chosen });
    row.dataset.key = keyOf(run);
    row.onpointerdown = () => choose(run);
    row.onkeydown = (event) => event.key === "Enter" && choose(run);
    update(row, ...cellsOf(run));
    place(body, row, i);
  });
  while (body.children.length > shown.length) body.lastChild.remove();
  update(byId("run-count"), shown.length === total ? total : `${shown.length} of ${total}`);
}

function openStep(step) {
  const cells = [...step.map].map((cell) => element("i", ["", "warning", "bad"][cell]));
  const box = element("div", "open-step", element("b", "", step.step === "?" ? "The next step" : `Step ${step.step}`),
    ` is not published: ${step.saved} of ${step.blocks} ${step.of_writers ? "writers have ended it" : "blocks are saved"}`,
    element("div", "blocks", ...cells));
  if (step.missing) box.append(element("p", "", `Missing: ${step.missing}`));
  if (step.problem) box.append(element("p", "bad", step.problem));
  if (step.at_fault) box.append(element("p", "", `At fault: ${step.at_fault}`));
  return box;
}

export function showChosenRun(run) {
  if (!run) {
    byId("run-name").textContent = "No simulation";
    return ["run-facts", "troubles", "open-steps"].forEach((id) => byId(id).replaceChildren());
  }
  const facts = [`run ${run.run}`, run.owner && `user ${run.owner}`,
    `at least ${bytes(run.raw_bytes)} taken in`, run.ledger.length ? `ledger on ${run.ledger.join(" ")}` : "ledger in the store"];
  update(byId("run-name"), run.name);
  update(byId("run-facts"), facts.filter(Boolean).join(" · "));
  // Steps that are merely on their way would make the pictures jump about.
  const parts = needsAttention(run) || run.lacking_s > LULL_S || !run.running ? run.open.map(openStep) : [];
  if (parts.length && run.open_count > run.open.length) {
    parts.push(element("p", "dim", `${run.open_count} steps are unpublished in all.`));
  }
  update(byId("troubles"), ...run.troubles.map((text) => element("li", "", text)));
  update(byId("open-steps"), ...parts);
}
