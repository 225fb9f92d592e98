# Leaders avoid steal time

## Problem

In a [run on 40 machines](where-time-goes.md), the log's leader lost over 30% of its processor time in 69 of 300 s. The median edit then took 49 ms instead of 31,
and the commit log was 133 of the 261 ms of the slowest 1%. In a second run its leader happened to have a quiet machine, and that stage took 15 ms.
The best of the three machines lost only 4% on average.

A leader with 35% of steal time answered pings in 11 to 14 ms against its followers' 4, which is below the limit for a [verdict](slow-nodes.md). The one
verdict came at 76 ms, and the leader then handed over to the first follower, which had the most steal time of the three.

## Options

| Option | Result |
|---|---|
| Lower the limits for replicas' verdicts | Not built. A leader's ping also rises with its own load, so a busy group would pass its leadership in circles. |
| Add steal time to the verdicts' signals | Not built. A verdict compares with the median, and two of the three machines were often starved at once. |
| **Followers report their steal time in heartbeats** | One field and no new message. A machine had the same share as a follower and as the leader: 20 to 43% before, and 22 to 42% after. |

The rule was chosen by replaying the six replicas' recorded steal time, from each possible first leader. The 815 s cover the first run and the relay's.

| Smoothing; least difference | Leader's mean steal time | Seconds above 30% | Transfers in 300 s |
|---|--:|--:|--:|
| No rule | 15.2% | 20.8% | 0 |
| 2 s; 10 points | 5.6% | 3.6% | 5.8 |
| **3 s; 15 points** | 6.2% | 4.3% | 3.3 |
| 5 s; 15 points | 6.8% | 5.6% | 2.9 |
| 10 s; 15 points | 7.6% | 7.2% | 2.1 |

On the second run's 400 s, which were not used for the choice, the seconds above 30% fell from 22% to 2.8%, with 3.9 transfers. The real transfers took 60 and 90 ms, so
four of them delay 0.1% of the edits. The code uses a window of 5 s instead of exponential smoothing: a new process then reports nothing until its
window is full, and so never looks better than other replicas on the same machine.

The rule ignores distance. With replicas in several sites, a leader can move to a remote site, and stays there.
