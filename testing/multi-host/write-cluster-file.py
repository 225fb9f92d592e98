#!/usr/bin/env python3
"""Prints a cluster file for a benchmark. Each role's hosts are split into three zones, in the order given."""
import argparse
import json

ROLES = ("lock", "commitlog", "chunkstore", "gateway", "worker")
ZONES = "abc"


def list_hosts(role: str, addresses: list[str], nodes_per_host: int, bind_address: str) -> list[dict]:
    return [
        {
            "name": f"{role}-host-{host_index}",
            "address": address,
            "bind_address": bind_address,
            "zone": ZONES[host_index * len(ZONES) // len(addresses)],
            "nodes": [f"{role}-{host_index * nodes_per_host + offset}" for offset in range(nodes_per_host)],
        }
        for host_index, address in enumerate(addresses)
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for role in ROLES:
        parser.add_argument(f"--{role}", nargs="+", required=True, metavar="ADDRESS")
    parser.add_argument("--workers-per-host", type=int, default=1)
    parser.add_argument("--stores-per-host", type=int, default=1)
    parser.add_argument("--side-chunks", type=int, default=6325)
    parser.add_argument("--partition-count", type=int, default=256)
    parser.add_argument("--base-port", type=int, default=10000)
    parser.add_argument("--bind-address", default="0.0.0.0")
    arguments = parser.parse_args()
    print(f"format_version: 1\nbase_port: {arguments.base_port}\nhosts:")
    for role in ROLES:
        nodes_per_host = {"worker": arguments.workers_per_host, "chunkstore": arguments.stores_per_host}.get(role, 1)
        for host in list_hosts(role, getattr(arguments, role), nodes_per_host, arguments.bind_address):
            print("-", json.dumps(host))
    print(f"world: {{side_chunks: {arguments.side_chunks}, partition_count: {arguments.partition_count}}}")
    # The checker needs every lease and every audit record of the run.
    print("lock: {journal_bytes: 2GiB}\nchunkstore: {audit_bytes: 4GiB}")


if __name__ == "__main__":
    main()
