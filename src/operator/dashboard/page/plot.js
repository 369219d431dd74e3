// What the pictures of the pool over time share: axes, the marks of outages, and the tip under the pointer.

import { byId, clock } from "./elements.js";

export const [LEFT, RIGHT, TOP, BOTTOM] = [56, 62, 10, 20];
const LEAST_COLUMNS = 30;
const style = getComputedStyle(document.documentElement);
export const colour = (name) => style.getPropertyValue(`--${name}`);

// Clears the canvas, labels its time axis and shades the outages. `describe` gives the tip's lines for a sample's
// index and the pointer's height.
export function plotOn(canvas, samples, describe) {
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
  samples.forEach((sample, i) => {
    if (!sample.outage) return;
    const [left, right] = [Math.round(x(i)), Math.round(x(i + 1))];
    pen.fillStyle = colour("outage");
    pen.fillRect(left, 0, right - left, TOP + height);
    pen.fillStyle = colour("silent");
    pen.fillRect(left, 0, right - left, 4);
  });
  canvas.onmouseleave = () => (byId("tip").hidden = true);
  canvas.onmousemove = (event) => {
    const index = Math.floor((event.offsetX - LEFT) / column);
    const sample = samples[index];
    showTip(event, sample ? [clock(sample.unix_ms), sample.outage, ...describe(index, event.offsetY - TOP)] : []);
  };
  return { pen, width, height, column, label, x };
}

function showTip(event, lines) {
  const [tip, pageWidth] = [byId("tip"), document.documentElement.clientWidth];
  Object.assign(tip, { hidden: lines.length === 0, textContent: lines.filter(Boolean).join("\n") });
  const onLeft = event.clientX < pageWidth / 2;
  tip.style.left = onLeft ? `${event.clientX + 10}px` : "";
  tip.style.right = onLeft ? "" : `${pageWidth - event.clientX + 10}px`;
  tip.style.top = `${event.clientY + 12}px`;
}
