import { fetchJson, type NodeSummary } from "../api";
import { createElement, getElement, setText } from "../dom";

const ROLE_TITLES = {
  gateway: "Gateways",
  worker: "Workers",
  lock: "Lock service",
  commitlog: "Commit log",
  chunkstore: "Chunk stores",
};

export async function refreshNodes(): Promise<void> {
  const nodes = await fetchJson<NodeSummary[]>("nodes");
  const unhealthyNodes = nodes.filter((node) => node.state !== "serving");
  setText("health", `${nodes.length - unhealthyNodes.length} of ${nodes.length} nodes serving`);
  getElement("health").dataset.state = unhealthyNodes.length === 0 ? "serving" : "down";
  setText("unhealthy-nodes", unhealthyNodes.map((node) => `${node.id} is ${node.state}`).join(", "));
  getElement("nodes").replaceChildren(
    ...Object.entries(ROLE_TITLES).flatMap(([role, title]) => [
      createElement("dt", "", title),
      createElement("dd", "", ...nodes.filter((node) => node.role === role).map(createNodeBadge)),
    ]),
  );
}

function createNodeBadge(node: NodeSummary): HTMLElement {
  const badge = createElement(
    "span",
    node.leader ? "node leader" : "node",
    node.id.slice(node.role.length + 1),
    node.leader ? " leader" : "",
  );
  badge.dataset.state = node.state;
  badge.title = `${node.id} in ${node.zone}: ${node.state}`;
  return badge;
}
