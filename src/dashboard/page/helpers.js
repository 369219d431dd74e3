// Each helper over time. It is a canvas, so a thousand helpers cost no elements.

import { byId, element, update } from "./elements.js";
import { BOTTOM, LEFT, TOP, colour, plotOn } from "./plot.js";

const MARKS = {
  d: ["draining", "draining"], b: ["blocked", "cannot store its records"], m: ["silent", "not answering"],
  s: ["silent", "silent"], l: ["lost", "lost"],
};

function markColours() {
  const colours = Object.fromEntries(Object.entries(MARKS).map(([mark, [tone]]) => [mark, colour(tone)]));
  for (let tenths = 0; tenths <= 9; tenths++) {
    colours[tenths] = `color-mix(in srgb, ${colour("busy")} ${(100 * Math.sqrt(tenths)) / 3}%, ${colour("idle")})`;
  }
  return colours;
}

// Trouble is drawn last and never thinner than two pixels, so one helper among hundreds still shows.
function drawTimeline({ samples, helpers }) {
  const canvas = byId("timeline");
  const row = Math.min((canvas.clientHeight - TOP - BOTTOM) / helpers.length, 24);
  const { pen, label, x } = plotOn(canvas, samples, (index, y) => describe(helpers[Math.floor(y / row)], index));
  const shapes = {};
  helpers.forEach((helper, i) => {
    for (const { 0: stretch, 1: mark, index } of helper.marks.matchAll(/(\S)\1*/g)) {
      const thickness = Math.max(row > 4 ? row - 1 : row, mark in MARKS ? 2 : 0);
      const [left, right] = [Math.round(x(index)), Math.round(x(index + stretch.length))];
      (shapes[mark] ??= new Path2D()).rect(left, TOP + i * row, right - left, thickness);
    }
    if (i % Math.ceil(14 / row) === 0) label(helper.id.slice(-8), LEFT - 6, TOP + (i + 0.5) * row, "right");
  });
  const colours = markColours();
  for (const mark of Object.keys(shapes).sort()) {
    pen.fillStyle = colours[mark];
    pen.fill(shapes[mark]);
  }
}

function describe(helper, index) {
  const mark = helper?.marks[index] ?? " ";
  if (mark === " ") return [];
  const state = MARKS[mark]?.[1] ?? (mark === "0" ? "idle" : `busy for about ${mark}0% of the time`);
  return [`${helper.id}: ${state}`, helper.address ? `${helper.address}, domain ${helper.domain}` : "has left"];
}

export function showHelpers(pool) {
  drawTimeline(pool);
  const unwell = pool.helpers.filter((helper) => helper.marks.at(-1) in MARKS);
  update(byId("unwell"), ...unwell.map((helper) => {
    const [tone, state] = MARKS[helper.marks.at(-1)];
    return element("li", `chip ${tone}`, `${helper.id} ${state}`);
  }));
}
