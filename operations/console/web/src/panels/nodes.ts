import { fetchJson, type Health, type NodeSummary } from "../api";
import { createElement, getElement, setText } from "../dom";

const ROLE_TITLES = {
  gateway: "Gateways",
  worker: "Workers",
  lock: "Lock service",
  commitlog: "Commit log",
  chunkstore: "Chunk stores",
};

export async function refreshNodes(): Promise<void> {
  const { nodes, savingFailures, warnings, overload, clusterVersion } = await fetchJson<Health>("health");
  const unhealthyNodes = nodes.filter((node) => node.state !== "serving");
  const isSaving = savingFailures.length === 0;
  const servingCount = `${nodes.length - unhealthyNodes.length} of ${nodes.length} nodes serving`;
  setText("health", isSaving ? servingCount : `Edits are not being saved; ${servingCount}`);
  getElement("health").dataset.state = isSaving && unhealthyNodes.length === 0 ? "serving" : "down";
  setText("saving-failures", isSaving ? "" : `Edits are not being saved: ${savingFailures.join("; ")}`);
  setText("overload", overload === "" ? "" : `Overload: ${overload}`);
  setText("unhealthy-nodes", unhealthyNodes.map(describeNode).join(", "));
  setText("node-warnings", warnings.join("; "));
  getElement("nodes").replaceChildren(
    ...Object.entries(ROLE_TITLES).flatMap(([role, title]) => [
      createElement("dt", "", title),
      createElement("dd", "", ...nodes.filter((node) => node.role === role).map(createNodeBadge)),
    ]),
    createElement("dt", "", "Cluster version"),
    createElement("dd", "", clusterVersion === 0 ? "unknown" : String(clusterVersion)),
  );
}

function describeNode(node: NodeSummary): string {
  return `${node.id} is ${node.state}${node.problems.length > 0 ? ` (${node.problems.join("; ")})` : ""}`;
}

function createNodeBadge(node: NodeSummary): HTMLElement {
  const badge = createElement(
    "span",
    node.leader ? "node leader" : "node",
    node.id.slice(node.role.length + 1),
    node.leader ? " leader" : "",
  );
  badge.dataset.state = node.state;
  badge.title = `${node.id} in ${node.zone}: ${node.state}${node.release === "" ? "" : `, release ${node.release}`}`;
  return badge;
}
