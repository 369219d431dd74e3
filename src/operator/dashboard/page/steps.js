// One published step of the chosen run: its statistics, analyses and pictures.

import { get, getJson } from "./api.js";
import { bars, byId, bytes, digitsFor, element, fact, figure, ratio, recall, remember, update } from "./elements.js";
import { keyOf } from "./runs.js";

const [position, field, follow, series] = ["position", "field", "follow", "series"].map(byId);
const LISTING_SHARE = 0.1;  // Of the time. Listing a long run is slow.
let source;  // The run that is chosen in the table.
let made = [];  // The runs that the pool has made from it, such as its windows.
let run;  // One of those, whose steps are on show.
let listed = {};  // Whose steps the controls offer.
let kept = [];  // The first and last index of each stretch of steps that are there, or have a summary.
let isListingDue = false;
let shown = "";
let loading = null;  // The AbortController of the load that is under way.

const withUnits = (text, units) => (units ? `${text} ${units}` : text);

function statistics(analysis, { units, dtype }, ...more) {
  const invalid = analysis.nan_count + analysis.inf_count + analysis.fill_count;
  const deviation = typeof analysis.variance === "number" ? Math.sqrt(analysis.variance) : analysis.variance;
  const digits = digitsFor(analysis.min, analysis.max);
  const extreme = (name, number) =>
    fact(name, withUnits(dtype.includes("int") && Number.isSafeInteger(number) ? String(number) : figure(number, digits), units));
  const value = (name, number, places) => fact(name, withUnits(figure(number, places), units));
  // The error is rounded upwards, so that it stays a bound.
  const [median, error] = [analysis.quantiles, analysis.quantile_errors].map((all) => all["0.5"]);
  const facts = [
    extreme("Minimum", analysis.min), extreme("Maximum", analysis.max),
    value("Mean", analysis.mean, digits), value("Deviation", deviation, 4),
    fact("Median", withUnits(error ? `${figure(median, digits)} ± ${figure(error * 1.05, 2)}` : figure(median, digits), units)),
    fact("Valid cells", analysis.count.toLocaleString("en")),
    ...more,
  ];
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

const heading = (text) => element("h3", "", text);

function componentName({ dtype, components }, i) {
  if (!dtype.startsWith("complex")) return `Component ${i}`;
  return `${i % 2 ? "Imaginary" : "Real"} part${components > 1 ? ` of component ${i >> 1}` : ""}`;
}

// Figures over all the components together would be those of no quantity.
function summaries(result) {
  const { analysis } = result;
  const stored = fact("Stored", result.stored_bytes === 0 ? "No values, only the analyses"
    : `${bytes(result.stored_bytes)}, ${ratio(result.raw_bytes, result.stored_bytes)}`);
  if (!analysis.magnitude) return [statistics(analysis, result, stored)];
  return [heading("Magnitude"), statistics({ ...analysis, ...analysis.magnitude }, result, stored),
    ...analysis.components.flatMap((part, i) => [heading(componentName(result, i)), statistics(part, result)])];
}

async function describeField(query, result, signal) {
  if (!result) return [element("p", "dim", "This field is not in this step.")];
  if (result.value) return [element("p", "value", result.value + (result.units ? `, in ${result.units}` : ""))];
  const levels = listed.writers ? [result, ...result.finer] : [{ ...listed.fields[query.field], ...result, level: 0 }];
  const parts = await Promise.all(levels.map((one) => describeLevel({ ...query, level: one.level }, one, signal)));
  const named = parts.flatMap((own, i) => (levels.at(-1).level > 0 ? [heading(`Level ${levels[i].level}`), ...own] : own));
  if (result.kind === "rows" || !result.takes_analyses || levels.some(({ analysis }) => analysis.pictures)) return named;
  return [...named, element("p", "dim", "Declare the field with pictures=True to see it here.")];
}

async function describeLevel(query, result, signal) {
  const { analysis: { pictures }, units } = result;
  const images = [...(pictures?.images ?? [])].sort((a, b) => b.kind.localeCompare(a.kind));
  const figures = await Promise.all(images.map((image) => picture(query, image, units, signal)));
  const gallery = pictures ? [element("div", "pictures", ...figures)] : [];
  return [...summaries(result), ...gallery, ...otherAnalyses(result.analysis)];
}

async function list(signal) {
  const { name, run: id, uid } = run;
  const [key, began] = [keyOf(run), performance.now()];
  const described = await getJson("run", { name, run: id, uid }, signal);
  signal.throwIfAborted();
  const isNew = listed.key !== key;
  listed = { ...described, key, uid, until: began + (performance.now() - began) / LISTING_SHARE };
  if (key === keyOf(source)) offerSeries(described.series);
  if (!isNew) return;
  field.replaceChildren(...Object.keys(listed.fields).map((text) => new Option(text, text)));
  const before = recall("step")?.key === key ? recall("step") : { follow: true };
  if (listed.writers && before.field) field.add(new Option(before.field, before.field));
  if (Object.hasOwn(listed.fields, before.field)) field.value = before.field;
  follow.checked = before.follow;
  Object.assign(position, { min: 0, max: listed.published, value: before.index });
}

function offerSeries(runs) {
  if (runs.map(keyOf).join() === made.map(keyOf).join()) return;
  made = runs;
  series.replaceChildren(...[source, ...made].map(({ name }, i) => new Option(name, i)));
  series.hidden = made.length === 0;
}

// The fields of whole steps come and go. The chosen one stays on offer.
function offerFields(step) {
  const chosen = field.value;
  const names = [...new Set([...Object.keys(step.fields), chosen].filter(Boolean))];
  if (names.join("\n") === [...field.options].map((option) => option.value).join("\n")) return;
  field.replaceChildren(...names.map((text) => new Option(text, text, false, text === chosen)));
}

// The nearest step that is kept, from `index` on in this direction if there is one.
function nearestKept(index, direction) {
  if (direction < 0) return Math.min(index, kept.findLast(([first]) => first <= index)?.[1] ?? Infinity);
  return Math.max(index, kept.find(([, last]) => last >= index)?.[0] ?? -Infinity);
}

// Steps may be deleted at any time, so the run is listed again and again. The pool says how far it has got since.
async function updateControls(signal) {
  if (listed.key !== keyOf(run)) await list(signal);
  if (isListingDue) {
    isListingDue = false;
    await list(signal).catch((error) => {
      if (error.status === 404) throw error;  // What is on show stays true while the store is away.
    });
    signal.throwIfAborted();
  }
  kept = run.published > listed.published ? [...listed.kept, [listed.published, run.published - 1]] : listed.kept;
  byId("controls").hidden = kept.length === 0;
  if (kept.length === 0) return;
  const [first, last] = [kept[0][0], kept.at(-1)[1]];
  Object.assign(position, { min: first, max: last });
  position.value = follow.checked ? last : nearestKept(position.valueAsNumber, 1);
  byId("previous").disabled = position.valueAsNumber <= first;
  byId("next").disabled = position.valueAsNumber >= last;
}

// Returns false if what is wanted is on show already.
async function loadWanted(signal) {
  await updateControls(signal);
  signal.throwIfAborted();
  const query = { name: listed.name, run: listed.run, uid: listed.uid, index: position.value, field: field.value };
  remember("step", { key: listed.key, field: field.value, index: position.value, follow: follow.checked });
  const wanted = JSON.stringify(kept.length ? [query, listed.deleted] : [listed.published, listed.series]);
  if (wanted === shown) return false;
  if (kept.length === 0) update(byId("step-name"));
  let parts = [element("p", "dim", listed.published > 0 ? "All its steps are deleted." : "No step is published.")];
  const names = listed.series.map(({ name }) => name).join(", ");
  if (names) parts.push(element("p", "dim", `The simulation's windows are in ${names}. Choose them above.`));
  if (!byId("controls").hidden) {
    const step = await getJson("step", query, signal);
    signal.throwIfAborted();
    if (listed.writers) offerFields(step);
    if (field.value !== query.field) return true;
    const notes = step.kept ? [] : [element("p", "dim", "This step is dropped. Only its summary is left."), ...parts.slice(1)];
    const result = Object.hasOwn(step.fields, query.field) && step.fields[query.field];
    parts = [...notes, ...(await describeField(query, result, signal))];
    signal.throwIfAborted();
    update(byId("step-name"), `Step ${step.step}${step.time === null ? "" : `, t = ${figure(step.time, 12)}`}`);
  }
  update(byId("step"), ...parts);
  shown = wanted;
  return true;
}

function showNoStep(note) {
  shown = "";
  byId("step-name").textContent = "";
  update(byId("step"), note);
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
  position.valueAsNumber = nearestKept(position.valueAsNumber + by, by);
  follow.checked = false;
  refresh();
}

position.oninput = () => move(0);
byId("previous").onclick = () => move(-1);
byId("next").onclick = () => move(1);
follow.onchange = refresh;
field.onchange = startAgain;

function showSeries(wanted) {
  run = wanted;
  listed = {};
  byId("controls").hidden = true;
  startAgain();
}

series.onchange = () => showSeries([source, ...made][series.selectedIndex]);

// `chosen` is undefined if no run is.
export function showSteps(chosen) {
  const same = (source && keyOf(source)) === (chosen && keyOf(chosen));
  if (run === source) run = chosen;
  source = chosen;
  isListingDue = same && performance.now() > listed.until;
  if (same) return void refresh();
  offerSeries([]);
  showSeries(chosen);
}
