// One published step of the chosen run: its statistics, analyses and pictures.

import { get, getJson } from "./api.js";
import { bars, byId, bytes, digitsFor, element, fact, figure, ratio, recall, remember } from "./elements.js";
import { keyOf } from "./runs.js";

const [position, field, follow] = ["position", "field", "follow"].map(byId);
let run;
let listed = {};  // Whose steps the controls offer.
let shown = "";
let loading = null;  // The AbortController of the load that is under way.

const withUnits = (text, units) => (units ? `${text} ${units}` : text);

function statistics(result, units) {
  const { analysis } = result;
  const invalid = analysis.nan_count + analysis.inf_count + analysis.fill_count;
  const deviation = typeof analysis.variance === "number" ? Math.sqrt(analysis.variance) : analysis.variance;
  const digits = digitsFor(analysis.min, analysis.max);
  const value = (name, number, places) => fact(name, withUnits(figure(number, places), units));
  const facts = [
    value("Minimum", analysis.min, digits), value("Maximum", analysis.max, digits),
    value("Mean", analysis.mean, digits), value("Deviation", deviation, 4),
    value("Median, about", analysis.quantiles["0.5"], digits - 1),
    fact("Valid cells", analysis.count.toLocaleString("en")),
    fact("Stored", `${bytes(result.stored_bytes)}, ${ratio(result.raw_bytes, result.stored_bytes)}`),
  ];
  if (analysis.magnitude) facts.push(fact("Largest magnitude", withUnits(figure(analysis.magnitude.max), units)));
  if (analysis.features?.status === "ok") facts.push(fact("Features", analysis.features.count.toLocaleString("en")));
  if (invalid) facts.push(fact("NaN, Inf or fill", invalid.toLocaleString("en")));
  const { counts, edges } = analysis.histogram;
  const ends = [edges[0], edges.at(-1)].map((edge) => element("span", "", figure(edge, digits - 1)));
  return element("div", "summary", element("dl", "", ...facts),
    element("figure", "", bars(counts), element("figcaption", "ends", ...ends)));
}

function otherAnalyses({ features, pictures, plugins }) {
  const named = Object.entries(plugins ?? {}).map(([name, result]) => [`Plug-in ${name}`, result]);
  return [["Features", features], ["Pictures", pictures], ...named].flatMap(([name, result]) => {
    if (result?.status === "failed") return element("p", "bad", `${name} failed: ${result.error}`);
    if (result?.result === undefined) return [];
    return element("details", "", element("summary", "", name),
      element("pre", "", JSON.stringify(result.result, null, 1)));
  });
}

async function picture(query, { name, kind, axis, range }, units, signal) {
  const image = Object.assign(new Image(), { alt: name });
  image.src = URL.createObjectURL(await (await get("picture", { ...query, file: name }, signal)).blob());
  await image.decode().finally(() => URL.revokeObjectURL(image.src));
  const ends = range?.map((end) => figure(end, digitsFor(...range) - 1));
  const span = range ? withUnits(ends.join(" to "), units) : "no valid cell";
  return element("figure", "", image,
    element("figcaption", "ends", element("span", "", `${kind} ${axis}`), element("span", "", span)));
}

async function describeField(query, result, signal) {
  if (!result) return [element("p", "dim", "This field is not in this step.")];
  const { pictures } = result.analysis;
  const { units } = listed.fields[query.field];
  const images = [...(pictures?.images ?? [])].sort((a, b) => b.kind.localeCompare(a.kind));
  const figures = await Promise.all(images.map((image) => picture(query, image, units, signal)));
  const gallery = pictures ? element("div", "pictures", ...figures)
    : element("p", "dim", "Declare the field with pictures=True to see it here.");
  return [statistics(result, units), gallery, ...otherAnalyses(result.analysis)];
}

// Listing a long run is slow, so it is done once. The pool says how far the run has got since.
async function updateControls(signal) {
  const { name, run: id } = run;
  if (listed.key !== keyOf(run)) {
    const key = keyOf(run);
    const described = await getJson("run", { name, run: id }, signal);
    signal.throwIfAborted();
    listed = { key, ...described };
    field.replaceChildren(...Object.keys(listed.fields).map((text) => new Option(text, text)));
    const before = recall("step")?.key === key ? recall("step") : { follow: true };
    if (before.field in listed.fields) field.value = before.field;
    follow.checked = before.follow;
    Object.assign(position, { min: listed.first, max: listed.last, value: before.index });
  }
  listed.last = Math.max(listed.last, (run.published ?? 0) - 1);
  Object.assign(position, { min: listed.first, max: listed.last });
  if (follow.checked) position.value = listed.last;
  byId("controls").hidden = listed.last < listed.first;
  byId("previous").disabled = position.valueAsNumber <= listed.first;
  byId("next").disabled = position.valueAsNumber >= listed.last;
}

// Returns false if what is wanted is on show already.
async function loadWanted(signal) {
  await updateControls(signal);
  signal.throwIfAborted();
  const query = { name: listed.name, run: listed.run, index: position.value, field: field.value };
  remember("step", { key: listed.key, field: field.value, index: position.value, follow: follow.checked });
  const wanted = JSON.stringify([query, byId("controls").hidden]);
  if (wanted === shown) return false;
  let parts = [element("p", "dim", "No step is published.")];
  if (!byId("controls").hidden) {
    const step = await getJson("step", query, signal);
    signal.throwIfAborted();
    parts = await describeField(query, step.fields[query.field], signal);
    signal.throwIfAborted();
    byId("step-name").textContent = `Step ${step.step}${step.time === null ? "" : `, t = ${figure(step.time, 12)}`}`;
  }
  byId("step").replaceChildren(...parts);
  shown = wanted;
  return true;
}

function showNoStep(note) {
  shown = "";
  byId("step-name").textContent = "";
  byId("step").replaceChildren(note);
}

// One load at a time: a slider that is dragged skips steps rather than queueing them.
async function refresh() {
  if (loading || !run) return;
  const { signal } = (loading = new AbortController());
  try {
    while (!signal.aborted && (await loadWanted(signal)));
  } catch (error) {
    if (!signal.aborted) showNoStep(element("p", "bad", error.message));
  }
  if (!signal.aborted) loading = null;
}

// Nothing of one run or field may stand under the name of another, however slow the store is.
function startAgain() {
  loading?.abort();
  loading = null;
  showNoStep(run ? element("p", "dim", "Reading from the store…") : "");
  refresh();
}

function move(by) {
  position.valueAsNumber += by;
  follow.checked = false;
  refresh();
}

position.oninput = () => move(0);
byId("previous").onclick = () => move(-1);
byId("next").onclick = () => move(1);
follow.onchange = refresh;
field.onchange = startAgain;

// `chosen` is undefined if no run is.
export function showSteps(chosen) {
  const same = (run && keyOf(run)) === (chosen && keyOf(chosen));
  run = chosen;
  if (same) return void refresh();
  listed = {};
  byId("controls").hidden = true;
  startAgain();
}
