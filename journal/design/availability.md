# One answer for status and the guards

**Problem.** Each node judged only itself, and the commands took a missing answer for a stopped node. So status said "being saved" during
outages and "not being saved" on a busy machine, and `restart` and `down` stopped nodes that were needed
([operator-29](../bugs/operator-29.md)).

**Design.** Nodes report facts in `/status`: their connections, and a store's readable copies and partition map. `Availability` computes from all
of them whether each group commits and each partition can be read without a given set of nodes. The result is yes, no or unknown.
Status asks with the empty set. A guard refuses unless the answer is "yes" without the nodes, or the group or partition is lost already. The alerts use gauges of the same facts.

What a node can know by itself also changes its state, so that `/ready` and the commands of 0.5.0 see it: a follower that lags, a store without the log, and a rebuilt store whose copies have no vote.

| Option | Result |
|---|---|
| Ask the log's leader for the copies | Rejected. It needs the administrator's credential, which no host has, and it lists unserved copies as intact. It remains the source for stores of 0.5.0. |
| Add the commit index to heartbeats | Rejected, since it would wait for cluster version 3. The leader sends the follower's lag in the existing stall field instead. |
| Let status log in and edit | Rejected. It writes to the world, and says nothing about the cluster without a node. |
| Retry silent nodes on a busy machine | Rejected. It doubles the wait for a node that is gone. The timeout now stands still while the command's own HTTP client works. |

**Wrong guesses.** The first version checked majorities, the leaders' clients and the copies. `StatusAgreementTest` refuted it in 8 of 100 seeds, for two reasons.
A worker needs a majority of the lock replicas for its probes, and not only the leader. And an idle gateway did not reconnect to workers, so it
could not know that it had lost them. With both corrected, 100 of 100 seeds pass.
The guard at first also admitted any stop while the answer was "no". At a load average near 200, `SeveralHostsIT` once stopped the second of three lock replicas. That run deleted its logs, so this cause is inferred from the code. A group
now counts as lost only without a majority that runs.

**Limits.** A link counts as working until the transport has closed its connections, for up to 10 s. Nodes of 0.5.0 report no links, which are assumed to work.
If the only replicas that answer cannot commit, status reports an outage, although the others may be a working majority that the command cannot reach.
