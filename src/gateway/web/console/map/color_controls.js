// The fields of a map's color limits and scale, and its legend.

import { createBlock, createField, createSelect } from "../components.js";
import { createElement } from "../dom.js";
import { readValue } from "../explore/parameter_values.js";
import { formatNumber } from "../format.js";
import { createScale } from "../plot/frame.js";
import { listTicks } from "../plot/ticks.js";

const BAR_PIXELS = 400;

/** Returns each tick's `label`, and its `position` from 0 to BAR_PIXELS. */
function listLegendTicks({ range: [min, max], scale }) {
  if (scale === "linear") {
    return listTicks(createScale({ attributes: {} }, [min, max], 0, BAR_PIXELS), 45);
  }
  const decadeCount = Math.log10(max / min);
  const factors = decadeCount > 3 ? [1] : decadeCount > 1 ? [1, 2, 5] : [1, 1.5, 2, 3, 5, 7];
  const values = [];
  for (let exponent = Math.floor(Math.log10(min)); exponent <= Math.log10(max); ) {
    values.push(...factors.map((factor) => Number(`${factor}e${exponent}`)));
    exponent += Math.ceil(decadeCount / 8);
  }
  const innerValues = values.filter((value) => value >= min && value <= max);
  return (innerValues.length < 2 ? [min, max] : innerValues).map((value) => ({
    label: formatNumber(value, 4),
    position: (BAR_PIXELS * Math.log10(value / min)) / decadeCount,
  }));
}

function createColorBar(legend) {
  const ticks = listLegendTicks(legend).map(({ label, position }) => {
    const tick = createElement("span", {}, label);
    tick.style.left = `${(100 * position) / BAR_PIXELS}%`;
    return tick;
  });
  const bar = createBlock("color-bar", ticks);
  bar.style.background = `linear-gradient(to right, ${legend.colors.join(", ")})`;
  return bar;
}

/** `range` and `scale` are the initial values of the fields. */
export function createColorControls(onChange, { range = [], scale = "linear" } = {}) {
  const inputs = ["Minimum", "Maximum"].map((name, index) =>
    createElement("input", { name, value: range[index], autocomplete: "off", onchange: onChange }),
  );
  const clearRange = () => inputs.forEach((input) => (input.value = ""));
  const selector = createSelect(["linear", "log"], { name: "Scale", onchange: onChange });
  selector.value = scale === "log" ? scale : "linear";
  const legendElement = createBlock("legend");
  return {
    fields: [...inputs, selector].map((control) => createField(control.name, control)),
    legendElement,
    selector,
    clearRange,
    /** Blank limits are those of `await fitRange()`. Throws unless the result is valid. */
    readRange: async (fitRange) => {
      const limits = inputs.map((input) => readValue(input, "number", input.name));
      const fitted = limits.includes(undefined) ? await fitRange() : [];
      const [min, max] = limits.map((limit, index) => limit ?? fitted[index]);
      if (!(min < max) || (selector.value === "log" && min <= 0)) {
        throw new Error(`the limits ${min} and ${max} must ascend, and be positive on a log scale`);
      }
      return [min, max];
    },
    /** `legend` has a `range`, a `scale` and `colors`. */
    showLegend: (legend, title) => {
      inputs.forEach((input, index) => (input.placeholder = formatNumber(legend.range[index], 4)));
      legendElement.replaceChildren(
        createElement("span", {}, title),
        createColorBar(legend),
        createElement("span", { class: "swatch land" }, "land"),
        createElement("span", { class: "swatch" }, "cloud or no data"),
      );
    },
  };
}
