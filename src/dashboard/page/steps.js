// One published step of the chosen run: its statistics, analyses and pictures.

import { get, getJson } from "./api.js";
import { bars, byId, bytes, digitsFor, element, fact, figure, ratio, recall, remember } from "./elements.js";
import { keyOf } from "./runs.js";

const [position, field, follow] = ["position", "field", "follow"].map(byId);
let run = null;
let listed = {};  // Whose steps the controls offer.
let shown = "";
let loading = false;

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

async function picture(query, { name, kind, axis, range }, units) {
  const image = Object.assign(new Image(), { alt: name });
  image.src = URL.createObjectURL(await (await get("picture", { ...query, file: name })).blob());
  await image.decode().finally(() => URL.revokeObjectURL(image.src));
  const ends = range?.map((end) => figure(end, digitsFor(...range) - 1));
  const span = range ? withUnits(ends.join(" to "), units) : "no valid cell";
  return element("figure", "", image,
    element("figcaption", "ends", element("span", "", `${kind} ${axis}`), element("span", "", span)));
}

async function describeField(query, result) {
  if (!result) return [element("p", "dim", "This field is not in this step.")];
  const { pictures } = result.analysis;
  const { units } = listed.fields[query.field];
  const images = [...(pictures?.images ?? [])].sort((a, b) => b.kind.localeCompare(a.kind));
  const figures = await Promise.all(images.map((image) => picture(query, image, units)));
  const gallery = pictures ? element("div", "pictures", ...figures)
    : element("p", "dim", "Declare the field with pictures=True to see it here.");
  return [statistics(result, units), gallery, ...otherAnalyses(result.analysis)];
}

// Listing a long run is slow, so it is done once. The pool says how far the run has got since.
async function updateControls() {
  const { name, run: id } = run;
  if (listed.key !== keyOf(run)) {
    const key = keyOf(run);
    listed = { key, ...(await getJson("run", { name, run: id })) };
    field.replaceChildren(...Object.keys(listed.fields).map((text) => new Option(text, text)));
    const before = recall("step")?.key === key ? recall("step") : { follow: true };
    if (before.field in listed.fields) field.value = before.field;
    follow.checked = before.follow;
    Object.assign(position, { min: listed.first, max: listed.last, value: before.index });
  }
  if (listed.key === keyOf(run)) listed.last = Math.max(listed.last, (run.published ?? 0) - 1);
  Object.assign(position, { min: listed.first, max: listed.last });
  if (follow.checked) position.value = listed.last;
  byId("controls").hidden = listed.last < listed.first;
  byId("previous").disabled = position.valueAsNumber <= listed.first;
  byId("next").disabled = position.valueAsNumber >= listed.last;
}

// Returns false if what is wanted is on show already.
async function loadWanted() {
  await updateControls();
  const query = { name: listed.name, run: listed.run, index: position.value, field: field.value };
  remember("step", { key: listed.key, field: field.value, index: position.value, follow: follow.checked });
  const wanted = JSON.stringify([query, byId("controls").hidden]);
  if (wanted === shown) return false;
  let parts = [element("p", "dim", "No step is published.")];
  if (!byId("controls").hidden) {
    const step = await getJson("step", query);
    parts = await describeField(query, step.fields[query.field]);
    byId("step-name").textContent = `Step ${step.step}${step.time === null ? "" : `, t = ${figure(step.time, 12)}`}`;
  }
  byId("step").replaceChildren(...parts);
  shown = wanted;
  return true;
}

// One load at a time: a slider that is dragged skips steps rather than queueing them.
async function refresh() {
  if (loading) return;
  loading = true;
  try {
    while (await loadWanted());
  } catch (error) {
    shown = "";
    byId("step-name").textContent = "";
    byId("step").replaceChildren(element("p", "bad", error.message));
  }
  loading = false;
}

function move(by) {
  position.valueAsNumber += by;
  follow.checked = false;
  refresh();
}

position.oninput = () => move(0);
byId("previous").onclick = () => move(-1);
byId("next").onclick = () => move(1);
field.onchange = follow.onchange = refresh;

export function showSteps(chosen) {
  run = chosen;
  refresh();
}
