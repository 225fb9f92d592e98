#!/usr/bin/env python3
"""Prints where the hosts' time went between two Unix times, from the files of sample-host.py, which may be xz-compressed."""
import argparse
import collections
import json
import lzma
import re
import statistics

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_S = 100
SECTOR_BYTES = 512


def get_percentile(values: list[float], fraction: float) -> float:
    return sorted(values)[min(len(values) - 1, int(fraction * len(values)))] if values else float("nan")


def get_role(process_name: str) -> str:
    return re.sub(r"-\d+$", "", process_name)


class Host:
    def __init__(self, path: str, start_s: float, end_s: float) -> None:
        self.records_by_kind = collections.defaultdict(list)
        with (lzma.open if path.endswith(".xz") else open)(path, "rt") as lines:
            for record in (json.loads(line) for line in lines if line.endswith("}\n")):
                if record["kind"] == "start" or start_s <= record["time"] <= end_s:
                    self.records_by_kind[record["kind"]].append(record)
        self.core_count = self.records_by_kind["start"][0]["core_count"]
        process_names = collections.Counter(record["process"] for record in self.records_by_kind["threads"])
        self.name = max(process_names, key=lambda name: (get_role(name) != name, process_names[name]), default="idle")

    def list_intervals(self, kind: str, key: str) -> list[tuple[dict, dict]]:
        """Returns the first and last record of kind for each value of key, if they differ."""
        records_by_key = collections.defaultdict(list)
        for record in self.records_by_kind[kind]:
            records_by_key[record[key]].append(record)
        return [(records[0], records[-1]) for records in records_by_key.values() if len(records) > 1]

    def compute_thread_cores(self) -> dict[str, list[float]]:
        """Returns the cores that each thread name spent running, runnable, and running in the kernel."""
        times = [record["time"] for record in self.records_by_kind["threads"]]
        cores = collections.defaultdict(lambda: [0.0] * 3)
        for first, last in self.list_intervals("threads", "pid"):
            for name, values in last["threads"].items():
                increase = [max(0, value - initial) for value, initial in zip(values, first["threads"].get(name, [0] * 5))]
                for index, seconds in enumerate((increase[1] / 1000, increase[2] / 1000, increase[4] / TICKS_PER_S)):
                    cores[name][index] += seconds / (times[-1] - times[0])
        return cores

    def compute_row(self, interface: str, disk: str) -> dict[str, float]:
        records = self.records_by_kind["host"]
        first, last = records[0], records[-1]
        duration_s = last["time"] - first["time"]

        def get_rate(name: str) -> float:
            return (last.get(name, 0) - first.get(name, 0)) / duration_s

        def get_device_rate(kind: str, device: str, index: int) -> float:
            return (last[kind].get(device, [0] * 4)[index] - first[kind].get(device, [0] * 4)[index]) / duration_s

        cores = {state: get_rate(state) / TICKS_PER_S for state in CPU_STATES}
        threads = self.compute_thread_cores().values()
        running, runnable, kernel = (sum(values[index] for values in threads) for index in range(3))
        busy = sum(cores[state] for state in ("user", "nice", "system", "irq", "softirq"))
        round_trips_ms = [value / 1000 for record in records for value in record["round_trips_us"]]
        return {
            "cores": self.core_count,
            "java": running - kernel,
            "kernel": kernel,
            "other": busy - running,
            "iowait": cores["iowait"],
            "steal": cores["steal"],
            "idle": cores["idle"],
            "runnable": runnable,
            "disk_busy_%": get_device_rate("disks", disk, 3) / 10,
            "write_MB/s": get_device_rate("disks", disk, 2) * SECTOR_BYTES / 1e6,
            "read_MB/s": get_device_rate("disks", disk, 0) * SECTOR_BYTES / 1e6,
            "in_MB/s": get_device_rate("interfaces", interface, 0) / 1e6,
            "out_MB/s": get_device_rate("interfaces", interface, 2) / 1e6,
            "kpackets/s": (get_device_rate("interfaces", interface, 1) + get_device_rate("interfaces", interface, 3)) / 1000,
            "retrans/s": get_rate("retransmits"),
            "rtt_p50": get_percentile(round_trips_ms, 0.5),
            "rtt_p99": get_percentile(round_trips_ms, 0.99),
            "calib_ms": self.records_by_kind["start"][0]["calibration_ms"],
        }


def print_table(rows: list[tuple[str, dict[str, float]]]) -> None:
    print(f"{'':24}", *(f"{column:>{max(7, len(column))}}" for column in rows[0][1]))
    for name, row in rows:
        print(f"{name:24}", *(f"{value:{max(7, len(column))}.2f}" for column, value in row.items()))


def print_threads(role: str, hosts: list[Host]) -> None:
    cores_by_host = [host.compute_thread_cores() for host in hosts]
    rows = []
    for name in {name for cores in cores_by_host for name in cores}:
        running, runnable, kernel = zip(*(cores[name] for cores in cores_by_host))
        row = {"running": running, "kernel": kernel, "runnable": runnable}
        rows.append((f"{role} {name}", {column: statistics.mean(values) for column, values in row.items()} | {"max_running": max(running)}))
    if rows := [row for row in sorted(rows, key=lambda row: -row[1]["running"]) if row[1]["max_running"] >= 0.01]:
        print_table(rows)


def print_metrics(hosts: list[Host], pattern: str) -> None:
    """Prints the rate of each counter, and the last value of each gauge, over the nodes of each role."""
    values_by_name = collections.defaultdict(list)
    for host in hosts:
        for first, last in host.list_intervals("metrics", "node"):
            for name, value in last["values"].items():
                if re.search(pattern, name):
                    if re.search(r"_(total|count|sum)({|$)", name):
                        value = (value - first["values"].get(name, 0)) / (last["time"] - first["time"])
                    values_by_name[f"{get_role(last['node'])} {name}"].append(value)
    for name, values in sorted(values_by_name.items()):
        if any(values):
            print(f"{name} sum={sum(values):.5g} min={min(values):.4g} max={max(values):.4g}")


def print_readiness(role: str, hosts: list[Host], start_s: float) -> None:
    times = {record["node"]: record["time"] - start_s for host in hosts for record in host.records_by_kind["ready"]}
    if times:
        percentiles = (f"p{fraction * 100:.0f}={get_percentile(list(times.values()), fraction):.1f}" for fraction in (0.5, 0.9, 1))
        print(f"{role} ready after seconds:", *percentiles, f"node_count={len(times)} last={max(times, key=times.get)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+")
    parser.add_argument("--start", type=float, required=True)
    parser.add_argument("--end", type=float, required=True)
    parser.add_argument("--interface", default="eth0")
    parser.add_argument("--disk", default="vda")
    parser.add_argument("--hosts", metavar="REGEX", default="^$", help="adds a row for each host whose process name matches")
    parser.add_argument("--threads", action="store_true", help="adds each role's mean cores by thread name")
    parser.add_argument("--metrics", metavar="REGEX", help="adds the nodes' metrics whose names match")
    arguments = parser.parse_args()
    hosts = [Host(path, arguments.start, arguments.end) for path in arguments.files]
    hosts_by_role = collections.defaultdict(list)
    for host in hosts:
        if len(host.records_by_kind["host"]) > 1:
            hosts_by_role[get_role(host.name)].append(host)
    rows = []
    for role, role_hosts in sorted(hosts_by_role.items()):
        host_rows = [(host.name, host.compute_row(arguments.interface, arguments.disk)) for host in role_hosts]
        means = {column: statistics.mean(row[column] for _, row in host_rows) for column in host_rows[0][1]}
        rows.append((f"{role}, mean of {len(role_hosts)}", means))
        rows += [(f"  {name}", row) for name, row in host_rows if re.search(arguments.hosts, name)]
    print_table(rows)
    for role, role_hosts in sorted(hosts_by_role.items()):
        print_readiness(role, role_hosts, arguments.start)
        if arguments.threads:
            print_threads(role, role_hosts)
    if arguments.metrics:
        print_metrics(hosts, arguments.metrics)


if __name__ == "__main__":
    main()
