// The pool's figures over time.

import { byId, bytes, seconds } from "./elements.js";
import { LEFT, TOP, colour, plotOn } from "./plot.js";

export const LONG_STALL_S = 2;

// A round number that is at least `value`, and whose half is round too.
function axisTop(value) {
  const unit = 2 * 10 ** Math.floor(Math.log10(value / 2));
  return Math.ceil(value / unit) * unit;
}

// `bars` and `line` each have a sample's `key`, the `least` top of an axis, a `text` for values, and a `tone`.
function draw(id, samples, { bars, line, partial }, describe) {
  const { pen, width, height, column, label, x } = plotOn(byId(id), samples,
    (i) => [...describe(samples[i]), partial && samples[i].has_unknowns && "some runs' figures are unknown"]);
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
    pen.fillStyle = colour("dim");
    if (partial && sample.has_unknowns) pen.fillRect(x(i), TOP - 5, column, 3);
    pen.fillStyle = colour(value > bars.limit ? "blocked" : bars.tone);
    pen.fillRect(x(i), y(0), column > 4 ? column - 1 : column, value && -Math.max(1, (height * value) / barsTop));
  });
  if (!line) return;
  pen.beginPath();
  samples.forEach((sample, i) => {
    pen.lineTo(x(i), y(sample[line.key] / lineTop));
    pen.lineTo(x(i + 1), y(sample[line.key] / lineTop));
  });
  pen.strokeStyle = colour(line.tone);
  pen.lineWidth = 2;
  pen.stroke();
}

export function showCharts(samples) {
  const perSecond = (count) => `${bytes(count)}/s`;
  draw("stall-chart", samples, {
    bars: { key: "stall_s", least: 0.1, text: seconds, tone: "intake", limit: LONG_STALL_S },
    partial: true,
  }, (sample) => [sample.stall_s && `stall ${seconds(sample.stall_s)}`, sample.stall_cause]);
  draw("lag-chart", samples, {
    bars: { key: "lag_s", least: 0.1, text: seconds, tone: "intake" },
    line: { key: "backlog", least: 4, text: String, tone: "draining" },
    partial: true,
  }, (sample) => [sample.lag_s && `lag ${seconds(sample.lag_s)}`, `backlog ${sample.backlog}`]);
  draw("chart", samples, {
    bars: { key: "bytes_per_s", least: 2e6, text: perSecond, tone: "intake" },
    line: { key: "active", least: 4, text: String, tone: "size" },
  }, (sample) => [`${sample.active} active helpers`, perSecond(sample.bytes_per_s)]);
}
