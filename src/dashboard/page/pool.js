// The pool over time. Both pictures are canvases, so a thousand helpers cost no elements.

import { byId, bytes, clock, element } from "./elements.js";

const MARKS = {
  d: ["draining", "draining"], b: ["blocked", "cannot store its records"], m: ["silent", "not answering"],
  s: ["silent", "silent"], l: ["lost", "lost"],
};
const [LEFT, RIGHT, TOP, BOTTOM] = [52, 62, 8, 20];
const LEAST_COLUMNS = 30;
const style = getComputedStyle(document.documentElement);
const colour = (name) => style.getPropertyValue(`--${name}`);

// Clears the canvas, and labels its time axis.
function plotOn(canvas, samples) {
  const { clientWidth, clientHeight } = canvas;
  canvas.width = clientWidth * devicePixelRatio;
  canvas.height = clientHeight * devicePixelRatio;
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = `11px ${getComputedStyle(canvas).fontFamily}`;
  pen.textBaseline = "middle";
  const [width, height] = [clientWidth - LEFT - RIGHT, clientHeight - TOP - BOTTOM];
  const column = width / Math.max(samples.length, LEAST_COLUMNS);
  const label = (text, x, y, align) => {
    pen.fillStyle = colour("dim");
    pen.textAlign = align;
    pen.fillText(text, x, y);
  };
  const x = (i) => LEFT + i * column;
  for (let i = 0; i < samples.length; i += Math.ceil(110 / column)) {
    label(clock(samples[i].unix_ms), x(i), clientHeight - 7, "center");
  }
  return { pen, width, height, column, label, x };
}

// A round number that is at least `value`, and whose half is whole.
function axisTop(value) {
  const unit = 2 * 10 ** Math.max(0, Math.floor(Math.log10(value / 2)));
  return Math.ceil(value / unit) * unit;
}

function drawChart(samples) {
  const { pen, width, height, column, label, x } = plotOn(byId("chart"), samples);
  const mostHelpers = axisTop(Math.max(4, ...samples.map((sample) => sample.active * 1.05)));
  const mostBytes = axisTop(Math.max(2e6, ...samples.map((sample) => sample.bytes_per_s * 1.3)));
  const y = (share) => TOP + height * (1 - share);
  for (const share of [0, 0.5, 1]) {
    pen.fillStyle = colour("line");
    pen.fillRect(LEFT, y(share), width, 1);
    label(mostHelpers * share, LEFT - 8, y(share), "right");
    label(`${bytes(mostBytes * share)}/s`, LEFT + width + 6, y(share), "left");
  }
  pen.fillStyle = colour("intake");
  pen.beginPath();
  samples.forEach((sample, i) => {
    pen.fillRect(x(i), y(0), column > 4 ? column - 1 : column, (-height * sample.bytes_per_s) / mostBytes);
    pen.lineTo(x(i), y(sample.active / mostHelpers));
    pen.lineTo(x(i + 1), y(sample.active / mostHelpers));
  });
  pen.strokeStyle = colour("size");
  pen.lineWidth = 2;
  pen.stroke();
}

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
  const { pen, height, column, label, x } = plotOn(canvas, samples);
  const row = Math.min(height / helpers.length, 24);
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
  canvas.onmouseleave = () => (byId("tip").hidden = true);
  canvas.onmousemove = (event) => {
    const index = Math.floor((event.offsetX - LEFT) / column);
    showTip(event, helpers[Math.floor((event.offsetY - TOP) / row)], index, samples[index]);
  };
}

function showTip(event, helper, index, sample) {
  const [tip, mark] = [byId("tip"), helper?.marks[index] ?? " "];
  tip.hidden = mark === " ";
  if (tip.hidden) return;
  const state = MARKS[mark]?.[1] ?? (mark === "0" ? "idle" : `busy for about ${mark}0% of the time`);
  const place = helper.address ? `${helper.address}, domain ${helper.domain}` : "has left";
  tip.textContent = `${helper.id}: ${place}\n${clock(sample.unix_ms)}: ${state}`;
  tip.style.right = `${document.documentElement.clientWidth - event.clientX + 10}px`;
  tip.style.top = `${event.clientY + 12}px`;
}

export function showPool(pool) {
  drawChart(pool.samples);
  drawTimeline(pool);
  const unwell = pool.helpers.filter((helper) => helper.marks.at(-1) in MARKS);
  byId("unwell").replaceChildren(...unwell.map((helper) => {
    const [tone, state] = MARKS[helper.marks.at(-1)];
    return element("li", `chip ${tone}`, `${helper.id} ${state}`);
  }));
}
