// The nodes of a cluster: a grid with one cell each, and a table of those that need attention most.

import {
  createBadge,
  createBlock,
  createButton,
  createNote,
  createTable,
  getSeverity,
} from "../components.js";
import { createElement } from "../dom.js";
import { formatBytes, formatCount } from "../format.js";

const MAX_ROW_COUNT = 15;
const LOW_MEMORY_FRACTION = 0.9;
const SEVERITY_ORDER = ["bad", "warning", "active", "neutral", "good"];
const SEVERITY_SYMBOLS = { bad: "✕", warning: "!", active: "→", neutral: "–", good: "" };
const ROLE_TITLES = { storage: "Storage", compute: "Compute", metadata: "Metadata" };

/** Returns the nodes with their `replica` state, `memoryFraction` and overall `condition`. */
export function listNodes({ nodes, replication }) {
  const replicas = new Map(replication.nodes?.map((replica) => [replica.id, replica]));
  return nodes
    .map((node) => {
      const replica = replicas.get(node.id);
      const memoryFraction = node.resident_bytes / node.memory_bytes || 0;
      const states = [
        node.state,
        replica?.state,
        memoryFraction > LOW_MEMORY_FRACTION && "low memory",
      ];
      const condition = states.find((state) => state && getSeverity(state) !== "good") ?? "ready";
      return { ...node, replica, memoryFraction, condition };
    })
    .sort((left, right) => left.id.localeCompare(right.id, "en", { numeric: true }));
}

function createNodeCell({ id, condition, memoryFraction }, onSelect) {
  const severity = getSeverity(condition);
  const percentage = `${Math.round(100 * memoryFraction)}%`;
  const title = `${id}: ${condition}${memoryFraction ? `, ${percentage} of memory` : ""}`;
  const attributes = { class: `node ${severity}`, title, "aria-label": title, tabindex: -1 };
  const cell = createButton(SEVERITY_SYMBOLS[severity], () => onSelect(id), attributes);
  cell.style.setProperty("--used", percentage);
  return cell;
}

/** `onSelect` receives the id of a clicked node. */
export function createNodeGrids(nodes, onSelect) {
  return Object.entries(ROLE_TITLES).map(([role, title]) => {
    const members = nodes.filter((node) => node.role === role);
    const badges = [...Map.groupBy(members, (node) => node.condition)].map(([condition, group]) =>
      createBadge(condition, `${group.length} ${condition}`),
    );
    const cells = members.map((node) => createNodeCell(node, onSelect));
    return createElement(
      "div",
      {},
      createBlock("row", title, badges),
      createBlock("node-grid", cells),
    );
  });
}

function createUsage(usedBytes, limitBytes) {
  if (!(usedBytes >= 0 && limitBytes > 0)) {
    return "";
  }
  const meter = createElement("meter", {
    value: usedBytes / limitBytes,
    high: LOW_MEMORY_FRACTION,
  });
  return [meter, `${formatBytes(usedBytes)} / ${formatBytes(limitBytes)}`];
}

const COLUMNS = {
  Node: (node) => node.id,
  State: (node) => [createBadge(node.condition), node.reason && createNote(node.reason)],
  Rack: (node) => node.rack,
  "Memory / budget": (node) => createUsage(node.resident_bytes, node.memory_bytes),
  Peak: (node) => node.peak_resident_bytes && formatBytes(node.peak_resident_bytes),
  Disk: ({ storage: { disk_capacity_bytes, disk_available_bytes } = {} }) =>
    createUsage(disk_capacity_bytes - disk_available_bytes, disk_capacity_bytes),
  "Work running / queued": ({ query }) => query && `${query.running_work} / ${query.queued_work}`,
  "Missing files": ({ replica }) => replica && formatCount(replica.missing_file_count),
};

export function createNodeTable(nodes, searchText) {
  const term = searchText.trim().toLowerCase();
  const isMatch = ({ id, role, rack, condition }) =>
    [id, role, rack, condition].some((text) => text?.toLowerCase().includes(term));
  const getRank = (node) =>
    node.id.toLowerCase() === term ? -1 : SEVERITY_ORDER.indexOf(getSeverity(node.condition));
  const matches = nodes
    .filter(isMatch)
    .sort(
      (left, right) => getRank(left) - getRank(right) || right.memoryFraction - left.memoryFraction,
    );
  const rows = matches.slice(0, MAX_ROW_COUNT);
  return [
    createTable(rows, COLUMNS, "No node matches."),
    createNote(
      `${rows.length} of ${matches.length} nodes, ordered by state and then by memory use.`,
    ),
  ];
}
