// Each helper over time. It is a canvas, so a thousand helpers cost no elements.

import { byId, element, update } from "./elements.js";
import { BOTTOM, LEFT, TOP, colour, plotOn } from "./plot.js";

const MARKS = {
  s: ["silent", "silent"], m: ["silent", "not answering"],
  b: ["blocked", "cannot store its records", "cannot store their records"], d: ["draining", "draining"], l: ["lost", "lost"],
};
const WORST_FIRST = Object.keys(MARKS);
const LEAST_ROW = 2;  // Pixels.
const MOST_NAMED = 8;

function markColours() {
  const colours = Object.fromEntries(Object.entries(MARKS).map(([mark, [tone]]) => [mark, colour(tone)]));
  for (let tenths = 0; tenths <= 9; tenths++) {
    colours[tenths] = `color-mix(in srgb, ${colour("busy")} ${(100 * Math.sqrt(tenths)) / 3}%, ${colour("idle")})`;
  }
  return colours;
}

// The worst trouble among some helpers, or else how busy they are on average.
function markOf(band, index) {
  const marks = band.map((helper) => helper.marks[index] ?? " ").filter((mark) => mark !== " ");
  const busy = marks.reduce((sum, mark) => sum + Number(mark), 0) / marks.length;
  return WORST_FIRST.find((mark) => marks.includes(mark)) ?? (marks.length ? Math.ceil(busy) : " ");
}

// Helpers that would get under two pixels share a row, so one in trouble among hundreds still shows.
function drawTimeline({ samples, helpers }) {
  const canvas = byId("timeline");
  const height = Math.max(canvas.clientHeight - TOP - BOTTOM, LEAST_ROW);
  const size = Math.ceil(helpers.length / Math.floor(height / LEAST_ROW));
  const bands = [];
  for (let first = 0; first < helpers.length; first += size) bands.push(helpers.slice(first, first + size));
  const row = Math.min(height / bands.length, 24);
  const { pen, label, x } = plotOn(canvas, samples, (index, y) => describe(bands[Math.floor(y / row)] ?? [], index));
  const shapes = {};
  bands.forEach((band, i) => {
    const [top, bottom] = [Math.round(i * row), Math.round((i + 1) * row) - (row > 4 ? 1 : 0)];
    const marks = samples.map((_, index) => markOf(band, index)).join("");
    for (const { 0: stretch, 1: mark, index } of marks.matchAll(/(\S)\1*/g)) {
      const [left, right] = [Math.round(x(index)), Math.round(x(index + stretch.length))];
      (shapes[mark] ??= []).push([left, TOP + top, right - left, bottom - top]);
    }
    if (i % Math.ceil(14 / row) === 0) label(band[0].id.slice(-8), LEFT - 6, TOP + (i + 0.5) * row, "right");
  });
  for (const [mark, tone] of Object.entries(markColours())) {
    pen.fillStyle = tone;
    for (const shape of shapes[mark] ?? []) pen.fillRect(...shape);
  }
}

const stateOf = (mark) => MARKS[mark]?.[1] ?? (Number(mark) ? `busy for about ${mark}0% of the time` : "idle");

function describe(band, index) {
  const present = band.filter((helper) => markOf([helper], index) !== " ");
  const line = (helper) => `${helper.id}: ${stateOf(helper.marks[index])}`;
  if (present.length < 2) {
    return present.flatMap((one) => [line(one), one.address ? `${one.address}, domain ${one.domain}` : "has left"]);
  }
  const unwell = WORST_FIRST.flatMap((mark) => present.filter((helper) => helper.marks[index] === mark));
  return [
    `${present.length} helpers, ${present[0].id} to ${present.at(-1).id}`,
    ...(unwell.length ? unwell.slice(0, MOST_NAMED).map(line) : [stateOf(markOf(present, index))]),
    unwell.length > MOST_NAMED && `and ${unwell.length - MOST_NAMED} more in trouble`,
  ];
}

export function showHelpers(pool) {
  drawTimeline(pool);
  update(byId("unwell"), ...WORST_FIRST.flatMap((mark) => {
    const [tone, state, ofMany = state] = MARKS[mark];
    const ids = pool.helpers.filter((helper) => helper.marks.at(-1) === mark).map((helper) => helper.id);
    const texts = ids.length > MOST_NAMED ? [`${ids.length} helpers ${ofMany}`] : ids.map((id) => `${id} ${state}`);
    return texts.map((text) => element("li", `chip ${tone}`, text));
  }));
}
