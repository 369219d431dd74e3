// The pool's figures over time.

import { byId, bytes, seconds } from "./elements.js";
import { LEFT, TOP, colour, plotOn } from "./plot.js";

export const LONG_STALL_S = 2;

// A round number that is at least `value`, and whose half is round too.
function axisTop(value) {
  const unit = 2 * 10 ** Math.floor(Math.log10(value / 2));
  return Math.ceil(value / unit) * unit;
}

// "stall 3 s", "stall at least 3 s" or "stall unknown".
function describe(sample, { key, name, text }) {
  if (sample[key] === null) return `${name} unknown`;
  return `${name} ${sample.partial.includes(key) ? "at least " : ""}${text(sample[key])}`;
}

// `bars` and `line` each have a sample's `key`, a `name`, the `least` top of an axis, a `text` for values, and a `tone`.
// A figure that is unknown has a grey column instead of its bar, and a gap in its line.
function draw(id, samples, { bars, line }, more = () => "") {
  const figures = line ? [bars, line] : [bars];
  const { pen, width, height, column, label, x } = plotOn(byId(id), samples,
    (i) => [...figures.map((figure) => describe(samples[i], figure)), more(samples[i])]);
  const y = (share) => TOP + height * (1 - share);
  const topOf = ({ key, least }) => axisTop(Math.max(least, ...samples.map((sample) => sample[key] * 1.05)));
  const [barsTop, lineTop] = [topOf(bars), line && topOf(line)];
  for (const share of [0, 0.5, 1]) {
    pen.fillStyle = colour("line");
    pen.fillRect(LEFT, y(share), width, 1);
    label(bars.text(barsTop * share), LEFT + width + 6, y(share), "left");
    if (line) label(line.text(lineTop * share), LEFT - 8, y(share), "right");
  }
  samples.forEach((sample, i) => {
    const value = sample[bars.key];
    const [left, right] = [Math.round(x(i)), Math.round(x(i + 1))];
    pen.fillStyle = colour("dim");
    if (figures.some(({ key }) => sample.partial.includes(key))) pen.fillRect(left, TOP - 5, right - left, 3);
    pen.fillStyle = colour("unknown");
    if (value === null) return pen.fillRect(left, TOP, right - left, height + 1);
    pen.fillStyle = colour(value > bars.limit ? "blocked" : bars.tone);
    pen.fillRect(x(i), y(0), column > 4 ? column - 1 : column, value && -Math.max(1, (height * value) / barsTop));
  });
  if (!line) return;
  pen.beginPath();
  samples.forEach((sample, i) => {
    if (sample[line.key] === null) return;
    const level = y(sample[line.key] / lineTop);
    if (samples[i - 1]?.[line.key] === null) pen.moveTo(x(i), level);
    pen.lineTo(x(i), level);
    pen.lineTo(x(i + 1), level);
  });
  pen.strokeStyle = colour(line.tone);
  pen.lineWidth = 2;
  pen.stroke();
}

export function showCharts(samples) {
  const perSecond = (count) => `${bytes(count)}/s`;
  draw("stall-chart", samples, {
    bars: { key: "stall_s", name: "stall", least: 0.1, text: seconds, tone: "intake", limit: LONG_STALL_S },
  }, (sample) => sample.stall_cause);
  draw("lag-chart", samples, {
    bars: { key: "lag_s", name: "lag", least: 0.1, text: seconds, tone: "intake" },
    line: { key: "backlog", name: "backlog", least: 4, text: String, tone: "draining" },
  });
  draw("chart", samples, {
    bars: { key: "bytes_per_s", name: "intake", least: 2e6, text: perSecond, tone: "intake" },
    line: { key: "active", name: "active helpers", least: 4, text: String, tone: "size" },
  });
}
