// The cluster's health, memory, queues and repair.

import { requestJson } from "../api.js";
import {
  createBadge,
  createBlock,
  createCard,
  createFigures,
  createNote,
  createPageTitle,
} from "../components.js";
import { createElement } from "../dom.js";
import { formatBytes, formatCount } from "../format.js";
import { startPolling } from "../tasks.js";
import { createNodeGrids, createNodeTable, listNodes } from "./cluster_nodes.js";

const POLL_INTERVAL_MILLISECONDS = 5000;

function sumValues(nodes, getValue) {
  return nodes.reduce((sum, node) => sum + (getValue(node) ?? 0), 0);
}

function createLoadCard(nodes) {
  const formatGauge = (name) => formatCount(sumValues(nodes, (node) => node.query?.[name]));
  const residentBytes = sumValues(nodes, (node) => node.resident_bytes);
  const budgetBytes = sumValues(nodes, (node) => node.resident_bytes && node.memory_bytes);
  const figures = createFigures({
    "Resident memory": formatBytes(residentBytes),
    "Memory budget": formatBytes(budgetBytes),
    "Large queries / slots": `${formatGauge("large_running")} / ${formatGauge("large_slots")}`,
    "Large queries queued": formatGauge("large_queued"),
    "Small queries / slots": `${formatGauge("small_running")} / ${formatGauge("small_slots")}`,
    "Small queries queued": formatGauge("small_queued"),
  });
  return createCard("Memory and queues", figures);
}

function createRepairCard(replication, nodes) {
  const heading = ["Replication and repair", createBadge(replication.state)];
  if (replication.state === "unknown") {
    return createCard(heading, createNote(replication.reason));
  }
  const counts = Object.entries({
    "Placement groups": replication.group_count,
    "Degraded groups": replication.degraded_group_count,
    "Moving groups": replication.moving_group_count,
    "Missing files": sumValues(nodes, (node) => node.replica?.missing_file_count),
    "Repaired shards": sumValues(nodes, (node) => node.storage?.repaired_shard_count),
    "Open ingests": replication.open_ingest_count,
  }).map(([label, count]) => [label, formatCount(count)]);
  return createCard(heading, createFigures(Object.fromEntries(counts)));
}

export function createClusterPage(signal) {
  const [health, totals, grids, table] = Array.from({ length: 4 }, () => createBlock("stack"));
  let nodes = [];
  const showTable = () => table.replaceChildren(...createNodeTable(nodes, search.value));
  const placeholder = "Node, role, rack or state";
  const search = createElement("input", {
    type: "search",
    placeholder,
    "aria-label": placeholder,
    oninput: showTable,
  });
  const selectNode = (id) => {
    search.value = id;
    showTable();
    table.scrollIntoView({ block: "nearest" });
  };
  const refreshCluster = async () => {
    const cluster = await requestJson("cluster", { signal });
    nodes = listNodes(cluster);
    const readyCount = nodes.filter((node) => node.state === "ready").length;
    const state = cluster.is_healthy ? "healthy" : "degraded";
    health.replaceChildren(createBadge(state, `${readyCount} of ${nodes.length} nodes serving`));
    totals.replaceChildren(createLoadCard(nodes), createRepairCard(cluster.replication, nodes));
    grids.replaceChildren(...createNodeGrids(nodes, selectNode));
    showTable();
  };
  return [
    createPageTitle("Cluster", health),
    startPolling(refreshCluster, POLL_INTERVAL_MILLISECONDS, signal),
    totals,
    createCard(["Health", createNote("A ready node's cell fills with its memory use")], grids),
    createCard(["Nodes", search], table),
  ];
}
