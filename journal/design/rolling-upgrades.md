# Upgrades without a stop

## Problem

Every release up to 0.3.0 needed all nodes stopped, because the handshake required equal protocol versions and each release changed a dozen.
Such a restart costs 13-49 s of timeouts. The design follows Kafka's KIP-778 and CockroachDB: additions only, gated by a cluster version that is
finalized in two steps. [The manual](../../docs/upgrades.md) describes the result. These were the decisions.

## How an added component is encoded

Records have no length and no field tags, so a nested record cannot tell where it ends.

| Option | Why not |
|---|---|
| A version in each message, as in Kafka | Deltas, log commands and images are nested as bytes, stored, and hashed. Each would need a header, and equal content would have two encodings. |
| A length or a count before every record | It changes every stored format of 0.1.0 to 0.3.0, and costs a byte in each of an edit's 25 records. |
| Only new variants | It works, and `ResourceImage` shows the result: four nested variants for a chunk. |
| **A marker that no value can start with** | Chosen |

The marker is a varint with a leading zero, which the writer never produced. The reader now refuses those, so an old node fails on an extension
instead of misreading it. A record whose additions have default values keeps its bytes, so hashes of old data stay equal without any rule.
The first idea, one fixed marker, is ambiguous when a record and its first component are both extended. The marker therefore holds the nesting depth at its offset.

`CodecBenchmark`, nanoseconds per edit in three alternating runs: decoding 994, 1,088 and 1,084 before, and 1,056, 1,079 and 1,078 after; encoding
553, 574 and 576 before, and 536, 592 and 542 after. Steal time was not recorded. Types without `@Since` run no new code but the varint check.

## Where the gate is

A limit in each `ByteWriter` would be explicit, but about 80 places encode, and each would choose between passing a version and opting out. The gate
is therefore a policy of the process, or of the thread in the simulator and in tools. It is read only when an addition is encoded.

That needs a node to have the version of everything it holds. The first design let a wiped node send old variants and accept new ones. A wiped
store would then receive new deltas, fail to encode them, and could be started with the old release, which treats them as damage. So connections
announce the version ahead of their messages, and the receiver stores it before it decodes. That costs one comparison for each message sent, and
one sync on the event loop for each version. It also removes any procedure for wiped, added and rolled-back nodes.

The version needs no consensus, because it only rises and any node that has it may pass it on. A release never announces its own minimum: an
empty disk under a later release would otherwise raise a whole cluster. The accepting side announces only with its first message, because a client
that sends and closes would answer unread data with a reset.

## How the version is stored

In the names of empty files, like a store's world. A record with a checksum can be torn or damaged, and a node could then only refuse to start.

## The command

`cluster upgrade` is run from the target archive, and is `cluster restart` that skips nodes whose status names that archive. It has no state
file and no direction. A driver on one machine would need a way to run commands on the others, which the project does not have.

Reading `RestartTurn` for this showed that it ignored a retiring store that is down, although that store's copies count until they have moved.
A restart then left such a partition with one copy of three.

## The previous release in tests

A checkout may have no `.git`, and CI no network. Building saved sources would add a Maven run, and would not test the released bytes. The tree
therefore keeps the previous release's own jars, 4.8 MB, and runs them with the current third-party libraries. An incompatible update of a library
would need that library's old jar in the archive too.

## What failed

- Three of the first 1,000 seeds never finalized. The simulated operator had killed a throttled node and left its start to the fault, which only resumes.
- A seed that catches a node which activates at preparation is rare, since a finalization must be interrupted within one round trip. That test is scripted.
- The old release's `cluster status` waited about a minute for connections that the finalized cluster refused, and then gave no reason.
