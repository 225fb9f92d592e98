# Promise check: overload, entities and store repairs

A tester who wrote none of the code recorded real clusters of 6b81e42b, the candidate for 0.5.0, with its own recorder and checker.
**No check failed.** The machine's load average was near 280, so no latency was judged.

## Method

A plug-in moves items between 24 chunks and 18 moving entities. Each edit's reply names the counter, last writer and balance that it replaced in each
resource, so the replies alone give the order of all edits. The mix has contended chunks, edits of over 2,000 blocks, rules of up to 3 ms, rejections, chat, queries and teleports.
40 players use the TypeScript SDK, and 16 the Java SDK with redirects. The former connect through a proxy that sends PROXY headers of both versions,
splits TLS records, reads slowly, and in all reset 155 connections within a record and flipped 48 bits. Each cluster had 14 nodes.

| Seed | Faults | Edits | Saved | Refused early |
|---|---|--:|--:|--:|
| 48151 | Up to 50 edits/s per player; a zone cut off, and another killed; no lock majority, twice; pauses; both leaders, then all workers and gateways killed | 95,210 | 30,880 | 58,868 |
| 48152 | Random routing; wiped, damaged and old disks; 182 altered or dropped audit records (store-33); a rolled-back log; all nodes killed | 29,871 | 15,641 | 10,190 |
| 48153 | Gateways with 80 MiB of heap and 1,200 further players, up to the refusal of resumptions; a gateway killed | 12,160 | 7,793 | 2,546 |
| 48154 | Damaged table, blob and log files in two stores in turn; a wiped store; the log rolled back twice (store-36) during `backup follow` | 50,569 | 37,006 | 4,304 |
| 48160, on 6a3d2c50, with the later fixes | Overload; no lock majority; a zone cut off, and another wiped; all workers and gateways killed | 36,693 | 9,365 | 25,245 |

## What held

The counts here and above are those of the first four runs.

Each of the 34 checks also reported a record that was altered for it.

| Promise | Check |
|---|---|
| Saved once (P1, P2) | Every saved edit is in the final state once, as workers and stores read it. No rejected, expired or refused edit is. The census has the expected totals. |
| One history (P3) | No counter has two writers, and the history is strictly serializable. |
| Views (P4) | In 258,000 views, parts only advance and show committed values, and current parts show whole edits. An entity in range is never missing or shown twice. Final views converge. |
| No speculation (P5) | No edit was both submitted and saved without a lock majority, or on a rolled-back log. |
| Outcomes | Each edit gets one result, its own, in order, and is judged where it was made. None runs after its maximum age, and none is refused before 300 ms. |
| Queries, messages | A query is whole and includes the client's outcomes. A message arrives at most once, and only for a saved edit. |
| `restore --time` | Two restored worlds are whole, with every edit answered before the time, and none that ran after it. |
| Audit trail | Eight players' trails have exactly their saved edits, and 24 time ranges equal the filtered trails. The three copies end with equal records, and `world compare` passes. |

## Not checked

- Latency, fair shares, the login queue's order, and the limits of 8 s and 60 s.
- Upgrades, erasures, imports, undo, the built-in actions, machines, speed limits and the chunk cache.
- Entities in the Java SDK, malformed PROXY headers, and wrong terrain with valid checksums: votes by checksum ran only on correct or detectably damaged copies.
- A rollback of the log with edits in flight, and the time index under wrong clocks. The stores were small, so the grouping of copies' commits was hardly loaded.

## Seen, and not changed

The login queue is per gateway. In seed 48153, 545 new players waited at the gateway whose heap was short, while the other had 127 connections and no queue.

## Review of changed tests

| Change | Verdict |
|---|---|
| `GatewayPositions` (d22426a6) | Accepted. It exempts only positions at which the gateway can have the bot. |
| `EntityObserver` waits 1 s (266abf78) | Justified, but weaker: shorter staleness passes whatever its cause. The guarantees now name a change of store as a cause. |
| console-2 (425e74d4) | Stricter. |
| `Workload.drainBacklogs` (aedb8910) | Not as strict: without a total limit, 150 edits could take 50 minutes. It got one, and was then removed for the original 60 s, because the slowness is a bug (hang-37). |
