# Ending a crashed worker's session early

## Problem

A killed worker's chunks waited a whole session term: 1.7 s, in `OutageDurationTest` and on real processes.
[Ending the session when its connection closes](lease-safety.md) had been rejected, because a firewall can reset a connection.

## Options

The first three were rejected by reasoning, and not built.

| Option | Decision |
|---|---|
| A shorter term | Pauses and starved workers would lose their caches more often. |
| An exit report from the supervisor | Nodes started by `cluster up` have no supervisor. |
| The leader asks the replicas to probe | It needs a request, a timeout, and state that a new leader lacks. |
| Each replica probes by itself, and repeats its report every 50 ms | Chosen. A lost report and a new leader need no handling. |

A replica reports a session only if it has no connection from the worker **and** the worker's port refuses a new one. Refusals alone
are not enough: replicas never had to reach workers before, so a deployed firewall may reject them always. A report names a session
that the replica had applied before the probe began, so it cannot end a successor's. A renewal discards all reports. The leader needs
a majority of the members, and ends at most a quarter of the sessions this way per term.

A firewall that rejects both directions still forges an exit. That costs a session, and the fencing token refuses the worker's writes.
The expiry is the existing log command, so no format changed, and it counts in `expired_session_count`.

## Results

| Longest chunk outage after the busiest worker is killed | ms |
|---|---|
| Simulated, before; after | under 1,700; under 200 (the test's bounds) |
| `degraded.yaml` at 96066542, quiet machine, one run | 450 |
| A quarter of the load on a shared machine, one invalid run | 558 |
| The standard load, killed 22 s after a cold start, quiet machine, one run | 6,017 |

In the last run, the p99 was already 605 ms in the second before the kill, and stayed above 1 s for 9 s. Its cause was not isolated;
[uncompiled code](warm-up.md) on the remaining workers is the likely one.

| Requirement | Test |
|---|---|
| A crash ends the session early, also with the leader's | `ExitDetectionTest`, `OutageDurationTest` |
| Resets, pauses, power losses, one-way firewalls and a minority of refusals do not | `ExitDetectionTest` |
| Only a minority of sessions at a time; never the successor's | `ExitDetectionTest` |
| A forged exit loses nothing | `EarlyExpiryTest` |
| Only a closed port counts as a refusal | `TransportTest` |
