// Shows the response of POST /v1/explain.

import { createErrorMessage, createFigures, createNote } from "../components.js";
import { formatBytes, formatCount, formatDuration, formatShape } from "../format.js";
import { createPipelineDiagram } from "../plot/pipeline.js";

const MAX_RESULT_BYTES = 128 * 2 ** 20;

/** Returns the reason why the console cannot run the explained query, if there is one. */
export function findRefusalReason({ fits_in_memory, result_bytes }) {
  if (!fits_in_memory) {
    return "The query needs more memory than a node has; `nearcut explain` lists the pools.";
  }
  if (result_bytes > MAX_RESULT_BYTES) {
    const [size, limit] = [result_bytes, MAX_RESULT_BYTES].map(formatBytes);
    return `The result has ${size}, above the console's limit of ${limit}. Reduce it, or run the code below.`;
  }
  return undefined;
}

export function createEstimate(explanation) {
  const { result, bottleneck, is_small } = explanation;
  const stages = explanation.stages.map((stage) => ({ ...stage, inputBytes: stage.input_bytes }));
  const reason = findRefusalReason(explanation);
  return [
    reason && createErrorMessage(reason),
    createFigures({
      Selected: formatBytes(explanation.selected_bytes),
      Segments: formatCount(explanation.segment_count),
      "Between nodes": formatBytes(explanation.link_bytes),
      Result: formatBytes(explanation.result_bytes),
      "Time when idle": formatDuration(explanation.estimated_seconds),
    }),
    createPipelineDiagram(stages, explanation.result_bytes),
    createNote(
      `${result.variables.map(({ name }) => name).join(", ")}: ${formatShape(result.dimensions)}`,
      ` · ${is_small ? "small" : "large"} query · bottleneck: ${bottleneck.replaceAll("_", " ")}`,
    ),
  ];
}
