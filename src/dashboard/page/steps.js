// One published step of the chosen run: its statistics, analyses and pictures.

import { get, getJson } from "./api.js";
import { bars, byId, bytes, element, fact, figure, ratio } from "./elements.js";
import { keyOf } from "./runs.js";

const [position, field, follow] = ["position", "field", "follow"].map(byId);
let run = null;
let listed = {};  // Whose steps the controls offer.
let shown = "";
let loading = false;

function statistics(result) {
  const { analysis } = result;
  const invalid = analysis.nan_count + analysis.inf_count + analysis.fill_count;
  const deviation = typeof analysis.variance === "number" ? Math.sqrt(analysis.variance) : analysis.variance;
  const facts = [
    fact("Minimum", figure(analysis.min)), fact("Maximum", figure(analysis.max)),
    fact("Mean", figure(analysis.mean)), fact("Deviation", figure(deviation)),
    fact("Median, about", figure(analysis.quantiles["0.5"], 3)),
    fact("Valid cells", analysis.count.toLocaleString("en")),
    fact("Stored", `${bytes(result.stored_bytes)}, ${ratio(result.raw_bytes, result.stored_bytes)}`),
  ];
  if (analysis.features?.status === "ok") facts.push(fact("Features", analysis.features.count.toLocaleString("en")));
  if (invalid) facts.push(fact("NaN, Inf or fill", invalid.toLocaleString("en")));
  const { counts, edges } = analysis.histogram;
  const ends = [edges[0], edges.at(-1)].map((edge) => element("span", "", figure(edge, 3)));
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

async function picture(query, { name, kind, axis, range }) {
  const image = Object.assign(new Image(), { alt: name });
  image.src = URL.createObjectURL(await (await get("picture", { ...query, file: name })).blob());
  await image.decode().finally(() => URL.revokeObjectURL(image.src));
  const span = range ? `${figure(range[0], 3)} to ${figure(range[1], 3)}` : "no valid cell";
  return element("figure", "", image,
    element("figcaption", "ends", element("span", "", `${kind} ${axis}`), element("span", "", span)));
}

async function describeField(query, result) {
  if (!result) return [element("p", "dim", "This field is not in this step.")];
  const { pictures } = result.analysis;
  const images = [...(pictures?.images ?? [])].sort((a, b) => b.kind.localeCompare(a.kind));
  const figures = await Promise.all(images.map((image) => picture(query, image)));
  const gallery = pictures ? element("div", "pictures", ...figures)
    : element("p", "dim", "Declare the field with pictures=True to see it here.");
  return [statistics(result), gallery, ...otherAnalyses(result.analysis)];
}

// Listing a long run is slow, so it is done once. The pool says how far the run has got since.
async function updateControls() {
  const { name, run: id } = run;
  if (listed.key !== keyOf(run)) {
    const key = keyOf(run);
    listed = { key, ...(await getJson("run", { name, run: id })) };
    field.replaceChildren(...Object.keys(listed.fields).map((text) => new Option(text, text)));
    follow.checked = true;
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
  const wanted = JSON.stringify([query, byId("controls").hidden]);
  if (wanted === shown) return false;
  let parts = [element("p", "dim", "No step is published.")];
  if (!byId("controls").hidden) {
    const step = await getJson("step", query);
    parts = await describeField(query, step.fields[query.field]);
    byId("step-name").textContent = `Step ${step.step}${step.time === null ? "" : `, t = ${figure(step.time)}`}`;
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
