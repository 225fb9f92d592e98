# One tick on separate machines

## Problem

The goals were a worst-class p99 of 0.7 times that of release c33b0fc, then 50 ms, on 10 cores. Single runs could not decide them: on
different days the release had 92 to 299 ms.

## Alternating runs

[The record of those runs](earlier-cluster-runs.md#standard-load) has the table and method of 0d9fb70 against c33b0fc. Each run over the
release's next one is 0.61, 0.79 and 0.76; the medians give 0.79. Both versions slowed down from run to run as steal time rose, and the new
code always ran first, so the ratios flatter it: over the release's previous run they are 0.95 and 0.83. Cores did not fall. **All three goals are missed.**

- The handover still holds the worst class: 97% of distant trades wait for the partner's lease, 10 to 14 ms at the median and 28 to 41 ms in the
  slowest 1%. Loans were not built. Even without any lease wait, two of the three runs would miss 50 ms.
- The gateways' collections no longer show: their ratios were 0.98 to 1.04, over only two or three cycles.
- The guess that regions would halve the cores was wrong. Sixty workers use 8 cores for 440 player edits/s each, and still send 0.3 log
  messages and 0.5 probes per edit. Twelve use 2.8 on one machine.
- The first second of a cold start became worse: 528 to 1,532 ms against 288 to 397. The run on three gateways had a second
  with 1,164 ms late in its warm-up, which was not analysed.

On [one idle machine](../../docs/performance.md#standard-load), the median worst p99 was 0.93 of the release's against a goal of 0.6, with 4% more cores.

## Earlier single runs

These had 44 machines or more, on hosts with more steal time.

| Build | Run | Worst p99, ms | Cores | Remark |
|---|---|--:|--:|---|
| c33b0fc | Standard | 299 | 17.6 | 19.2 cores of steal time |
| 26de3f1 | Standard | 109 | 17.6 | Trades had 87 ms without lease waits |
| 9c34c50 | Standard, warm, 200 s with variants | 113 | | Invalid (lag 6.4 ms). Collection ratios were 1.01 to 1.05 over 9 or 10 cycles. |
| 6a1156d | `crowd.yaml` | 171 | 19.3 | Fails; 15.7 cores of steal time |
| 9c34c50 | 30,000 players, 12 gateways, 8 workers | 211 | 22.8 | Invalid (lag 6.6 ms); 86,290 edits/s, none failed. The release had used 33.0 cores on other machines. |

A run of 4fac02e with real faults was invalid for its lag too. With 100 ms added to one worker machine, the p99 recovered in about 4 s. The
delay meant for the log leader hit a follower. A zone's power loss cost 2.7 s, and 1.1 s again at its return. After a power loss of all
servers the p99 was below 200 ms after 41 s; reconnects took 17 s at the median and 39 s at p99, because clients back off. A 30-minute healthy
run was abandoned after 6 minutes, because its machines were slow and drew many verdicts.
