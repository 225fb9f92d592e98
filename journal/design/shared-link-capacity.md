# One capacity for the output that others control

**Problem.** [Entities, others' changes of a player's record and game messages](../bugs/client-59.md) bypassed the [pacing of slow links](link-pacing.md).

**Choice.** `LinkPacer.getSharedCapacity` gives all three the window plus 4 KiB. While snapshots wait for the link, it counts the bytes of both kinds, and the shared output pauses until snapshots have had as many.
In a simulation of 256 kbit/s with a round trip of 50 ms, each of four loads failed the limit of 1 s for the p99 of replies before, and meets it now, with a complete view.

The other options were rejected by reasoning, and not built.

| Option | Why not |
|---|---|
| The capacity of chunks' changes | It always precedes snapshots, so a stranger could still keep chunks from loading. It is also unlimited while no receipt is outstanding, which lets one flush send all entities. |
| Dropping messages while the link is full | Ordinary chat would be lost whenever a view loads. |
| Replacing a record's waiting changes by a snapshot | A record may have 4 MiB, so a stranger could block the link for minutes. A snapshot replaces them only above 1,024 waiting keys. |
| Holding the player's own changes too | Prediction and the inventory would lag with every load of chunks. An own change takes the waiting ones with it, so each frame has a state that the record has had. |
| Dropping an entity's outdated changes from the queue | An entity that changes faster than the queue moves could wait for ever. Its latest version takes the index of its oldest change instead. |

A frame can now end between the two halves of a crossing. The entity then stays in its old chunk, in transit, until its arrival has been sent.

**What the first version missed.** On real processes it still had replies of 7.8 s behind entities in one run, and 2.2 s behind messages, both on an overloaded machine.
This output keeps a small queue, so the round trip without a queue is measured again every 3 s, and that measurement waited behind output that no receipt request had followed.
The output now pauses for it, and each limited flush of it requests a receipt. The pause alone changed nothing in simulation. With both, the p99 on 128 kbit/s fell from 782 ms to below 600 (`buildsNoQueueWhileMessagesFillLink`).
