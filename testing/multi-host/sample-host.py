#!/usr/bin/env python3
"""Appends this Linux host's counters to a file of JSON lines until it is terminated. summarize-hosts.py reads the file."""
import argparse
import collections
import contextlib
import http.client
import json
import os
import re
import socket
import ssl
import threading
import time
from pathlib import Path

THREAD_PERIOD_S = 5
METRICS_PERIOD_S = 15
PROBE_PERIOD_S = 0.2
PORT_OFFSETS = {"lock": 0, "commitlog": 2, "chunkstore": 4, "worker": 6, "gateway": 8}
NODE_ID = re.compile(rf"({'|'.join(PORT_OFFSETS)})-(\d+)")


def read_rows(path: str) -> list[list[str]]:
    try:
        return [line.split() for line in Path(path).read_text().splitlines()]
    except OSError:
        return []


def read_host_counters(data_directory: str) -> dict:
    stat = {row[0]: row[1:] for row in read_rows("/proc/stat")}
    counters = dict(zip(("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"), map(int, stat["cpu"])))
    for resource in ("cpu", "io"):
        for row in read_rows(f"/proc/pressure/{resource}")[:1]:
            counters[f"{resource}_pressure_us"] = int(row[-1].removeprefix("total="))
    names, values = (row[1:] for row in read_rows("/proc/net/snmp") if row[0] == "Tcp:")
    tcp = dict(zip(names, map(int, values)))
    counters |= {"segments_in": tcp["InSegs"], "segments_out": tcp["OutSegs"], "retransmits": tcp["RetransSegs"]}
    # Bytes and packets received, and bytes and packets sent.
    counters["interfaces"] = {
        row[0].rstrip(":"): [int(row[index]) for index in (1, 2, 9, 10)] for row in read_rows("/proc/net/dev")[2:] if row[1] != "0"
    }
    # Sectors read, writes, sectors written, and milliseconds with a request in progress.
    counters["disks"] = {row[2]: [int(row[index]) for index in (5, 7, 9, 12)] for row in read_rows("/proc/diskstats") if row[7] != "0"}
    volume = os.statvfs(data_directory)
    counters["used_bytes"] = (volume.f_blocks - volume.f_bfree) * volume.f_frsize
    return counters


def find_processes(cluster_directory: str) -> dict[str, str]:
    """Returns the node id or command name of each command, and of each node of cluster_directory, by pid."""
    names_by_pid = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/comm").read_text() == "java\n":
                words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                if any(word.endswith(".NodeMain") for word in words) and cluster_directory in words:
                    names_by_pid[pid] = words[words.index(cluster_directory) + 1]
                elif "dev.wildhearth.cli.Main" in words:
                    names_by_pid[pid] = words[words.index("dev.wildhearth.cli.Main") + 1]
    return names_by_pid


def read_thread_counters(pid: str) -> dict:
    """Returns, by thread name without digits: thread count, running ms, runnable ms, user ticks and system ticks."""
    totals = collections.defaultdict(lambda: [0] * 5)
    with contextlib.suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                name, fields = re.fullmatch(r"\d+ \((.*)\) (.*)\n", (task / "stat").read_text()).groups()
                running_ns, runnable_ns, _ = map(int, (task / "schedstat").read_text().split())
                values = (1, running_ns // 10**6, runnable_ns // 10**6, *map(int, fields.split()[11:13]))
                name = re.sub(r"\d+", "", name)
                totals[name] = [total + value for total, value in zip(totals[name], values)]
    return {name: values for name, values in totals.items() if values[1] >= 20}


class Sampler:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.output_lock = threading.Lock()
        self.round_trips_us: list[int] = []

    def write_record(self, kind: str, **fields) -> None:
        with self.output_lock, open(self.arguments.output, "a") as output:
            print(json.dumps({"kind": kind, "time": round(time.time(), 2), **fields}, separators=(",", ":")), file=output)

    def measure_round_trips(self) -> None:
        """Times the refusal of a connection to a closed port, which involves only the two kernels and the network."""
        host, port = self.arguments.probe.rsplit(":", 1)
        address = (socket.gethostbyname(host), int(port))
        while True:
            with socket.socket() as probe:
                start_ns = time.monotonic_ns()
                probe.connect_ex(address)
                self.round_trips_us.append((time.monotonic_ns() - start_ns) // 1000)
            time.sleep(PROBE_PERIOD_S)

    def watch_node(self, pid: str, node_id: str) -> None:
        """Records when the process first is ready, and then its metrics."""
        role, index = NODE_ID.fullmatch(node_id).groups()
        context = ssl.create_default_context(cafile=f"{self.arguments.keys}/ca.crt")
        context.check_hostname = False
        context.load_cert_chain(f"{self.arguments.keys}/monitor.pem")
        port = self.arguments.base_port + 11 * int(index) + PORT_OFFSETS[role] + 1
        connection = http.client.HTTPSConnection("127.0.0.1", port, timeout=5, context=context)
        is_ready = False
        while os.path.exists(f"/proc/{pid}"):
            try:
                connection.request("GET", "/metrics" if is_ready else "/ready")
                response = connection.getresponse()
                lines = response.read().decode().splitlines()
                if is_ready:
                    samples = (line.rsplit(" ", 1) for line in lines if line[0] != "#" and "_bucket{" not in line)
                    self.write_record("metrics", node=node_id, values={name: float(value) for name, value in samples if float(value)})
                elif response.status == 200:
                    is_ready = True
                    self.write_record("ready", node=node_id)
            except (OSError, http.client.HTTPException):
                connection.close()
            time.sleep(METRICS_PERIOD_S if is_ready else 0.25)

    def run(self) -> None:
        start_s = time.thread_time()
        sum(range(5_000_000))
        calibration_ms = round((time.thread_time() - start_s) * 1000)
        model = next((" ".join(row[3:]) for row in read_rows("/proc/cpuinfo") if row[:2] == ["model", "name"]), "")
        self.write_record("start", core_count=os.cpu_count(), model=model, calibration_ms=calibration_ms)
        if self.arguments.probe:
            threading.Thread(target=self.measure_round_trips, daemon=True).start()
        known_pids = set()
        while True:
            time.sleep(1 - (time.time() - os.getpid() % 10 / 10) % 1)
            round_trips_us, self.round_trips_us = self.round_trips_us, []
            self.write_record("host", round_trips_us=round_trips_us, **read_host_counters(self.arguments.dir))
            for pid, name in find_processes(self.arguments.dir).items():
                if pid not in known_pids and self.arguments.keys and NODE_ID.fullmatch(name):
                    known_pids.add(pid)
                    threading.Thread(target=self.watch_node, args=(pid, name), daemon=True).start()
                if int(time.time()) % THREAD_PERIOD_S == 0:
                    self.write_record("threads", pid=pid, process=name, threads=read_thread_counters(pid))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", required=True)
    parser.add_argument("--dir", type=os.path.abspath, default="/", help="the cluster directory of this host's nodes")
    parser.add_argument("--probe", metavar="HOST:PORT", help="a closed port on another host of the cluster, to measure round trips")
    parser.add_argument("--keys", metavar="DIR", help="has ca.crt and monitor.pem, to record the local nodes' readiness and metrics")
    parser.add_argument("--base-port", type=int, default=10000)
    Sampler(parser.parse_args()).run()


if __name__ == "__main__":
    main()
