// The table of simulations, and the steps that the chosen one waits for.

import { bars, byId, bytes, element, ratio, seconds } from "./elements.js";

export const LONG_STALL_S = 2;
const LONG_WAIT_S = 5;
const QUIET_S = 120;

export const keyOf = (run) => JSON.stringify([run.name, run.run]);
export const isRunning = (run) => !run.closed && run.quiet_s !== null && run.quiet_s < QUIET_S;

// [rank in the table, tone, text]
function stateOf(run) {
  const [oldest] = run.open;
  if (run.closed) return [3, "quiet", oldest ? "closed, incomplete" : "closed"];
  if (oldest?.problem) return [0, "bad", "problem"];
  if (run.error) return [0, "bad", "unknown"];
  if (oldest && run.waiting_s >= LONG_WAIT_S) return [0, "warning", `waiting ${seconds(run.waiting_s)}`];
  return isRunning(run) ? [1, "good", "running"] : [2, "quiet", "idle"];
}

export const needsAttention = (run) => stateOf(run)[0] === 0;

export function inOrder(runs) {
  const { compare } = new Intl.Collator("en", { numeric: true });
  return [...runs].sort((a, b) => stateOf(a)[0] - stateOf(b)[0] || compare(a.name, b.name) || compare(b.run, a.run));
}

function cellsOf(run) {
  const [, tone, state] = stateOf(run);
  return [
    element("td", "", run.name, element("span", "dim", run.run)),
    element("td", "", element("span", `chip ${tone}`, state)),
    element("td", "number", run.published ?? "–"),
    element("td", run.stall_s > LONG_STALL_S ? "number warning" : "number", seconds(run.stall_s)),
    element("td", "", bars(run.stalls_s.slice(-16), 16)),
    element("td", "number", seconds(run.lag_s)),
    element("td", "number", ratio(run.raw_bytes, run.encoded_bytes)),
  ];
}

// Rows are kept from one refresh to the next, and with them the keyboard's focus.
export function showRuns(runs, total, chosen, choose) {
  const [body, filter] = [byId("runs"), byId("filter").value.toLowerCase()];
  const shown = runs.filter((run) => `${run.name} ${run.run} ${run.owner}`.toLowerCase().includes(filter));
  const old = new Map([...body.children].map((row) => [row.dataset.key, row]));
  shown.forEach((run, i) => {
    const row = old.get(keyOf(run)) ?? element("tr");
    Object.assign(row, { tabIndex: 0, title: run.name, ariaSelected: run === chosen });
    row.dataset.key = keyOf(run);
    row.onpointerdown = () => choose(run);
    row.onkeydown = (event) => event.key === "Enter" && choose(run);
    row.replaceChildren(...cellsOf(run));
    if (body.children[i] !== row) body.insertBefore(row, body.children[i] ?? null);
  });
  while (body.children.length > shown.length) body.lastChild.remove();
  byId("run-count").textContent = shown.length === total ? total : `${shown.length} of ${total}`;
}

function openStep(step) {
  const cells = [...step.map].map((cell) => element("i", ["", "warning", "bad"][cell]));
  const box = element("div", "open-step", element("b", "", `Step ${step.step}`),
    ` is not published: ${step.saved} of ${step.blocks} blocks are saved`, element("div", "blocks", ...cells));
  if (step.missing) box.append(element("p", "", `Missing: ${step.missing}`));
  if (step.problem) box.append(element("p", "bad", step.problem));
  if (step.at_fault) box.append(element("p", "", `At fault: ${step.at_fault}`));
  return box;
}

export function showChosenRun(run) {
  const facts = [`run ${run.run}`, run.owner && `user ${run.owner}`,
    `at least ${bytes(run.raw_bytes)} taken in`, run.ledger.length ? `ledger on ${run.ledger.join(" ")}` : "ledger in the store"];
  byId("run-name").textContent = run.name;
  byId("run-facts").textContent = facts.filter(Boolean).join(" · ");
  // Steps that are merely on their way would make the pictures jump about.
  const parts = needsAttention(run) || run.closed ? run.open.map(openStep) : [];
  if (parts.length && run.open_count > run.open.length) {
    parts.push(element("p", "dim", `${run.open_count} steps are unpublished in all.`));
  }
  if (run.error) parts.unshift(element("p", "bad", `Its ledger cannot be read: ${run.error}`));
  byId("open-steps").replaceChildren(...parts);
}
