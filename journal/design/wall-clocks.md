# What wall clocks may decide

**Problem.** Four bugs of one release had one cause: a wall clock decided what was deleted, restored or paused ([store-32](../bugs/store-32.md),
[hang-19](../bugs/hang-19.md), backup-32, undo-34). The simulator missed them, because its steps were at most an hour, on one node, and the checker accepts a trimmed audit trail.

**Rule.** A wall clock may label something, or test a calendar time that comes from outside. It decides no deletion, and no duration.

## Survey

This covers every reading of a wall clock or a file's time in the servers, the engine, the game, the examples and the commands. Backups and undos have their own entries.

| Use | A wrong clock did this | Now |
|---|---|---|
| Age of audit records | Deleted them | A stored monotonic clock per trail |
| Tick numbers | Delayed block updates and rules' deadlines | World time |
| Tick in a query | Differed from the edits' tick, because it came from the worker's wall clock | World time |
| End of a ban, at a login | Admitted a banned player, or refused a free one | World time; the Unix end is only displayed |
| Whether a ban is active, in `ban`, `kick` and `unban` | A kick or a shorter ban replaced the ban for good; `unban` left it in place | World time |
| Duration of a ban | The difference between the operator's and the workers' clocks was added | Only the duration comes from the operator's host |
| Suspended machines | Ran; any other ban purged the entry for good | World time |
| The console's ban status | Was wrong | World time, from the lock leader |
| `Edit.deadline_unix_millis` | Ran edits late, or expired new ones | The deadline clock |
| Trade offers | Expired at once, or could be accepted for months | A tick in the offer |
| `examples/auction` | Settled every auction at once | Ticks; the list converts them to Unix times |
| Stored plug-in versions | Deleted the version in use, once a node had 16 with later times | The directories' times are a counter |
| Interval between requests for a new token | Sent none after a step back, so the connection ended | Monotonic time |

These stay on the wall clock.

| Use | Why |
|---|---|
| Validity of tokens and certificates; their creation | Calendar times of other systems. A gateway whose clock is behind accepts an expired token. |
| Travel allowance at a login | Clamped to 0-30 s of travel |
| The login queue's window for resuming players | Decides only who waits |
| Interval of routine comparisons, and its metric | A step in either direction starts a comparison early, at most one per 10 minutes and copy |
| Times in audit records and the lease journal; `audit --since`; the end of a trimmed range | Labels, and selections by those labels |
| `getWallClockMillis` in rules | For display. The API now says so. |
| The console's charts; `Variants`, a benchmark's switch | Display and measurement only |
| Changed configuration files; the class archive; the SDKs' chunk caches | Compared for equality, or recomputable |

These use no wall clock at all: deduplication (sequence numbers), the log's retention (positions), sessions and leases, markers' snapshots, the removal of copies,
quarantined files, and plug-in rollouts (numbers).

## The world time

It starts at the Unix time, so ticks, bans and offers of earlier releases need no conversion. `docs/lock-service.md` describes the mechanism.

| Question | Choice | Rejected |
|---|---|---|
| Who is right if a worker is ahead of the leader? | The later clock wins | The leader alone: after an outage of the lock service, running workers would stay ahead of new ones, which is hang-19 again |
| Where does a new leader start? | At a running worker's time. If a new worker asks first, at the record plus the most that can have passed: 7.5 s by default | Always adding that: every election would skip machine steps |
| How does it survive a rollback? | In `LockWitness`, whose encoding marks the new field itself | New versions of the Raft commands, the log's snapshot and the witness file, which all embed the witness |
| And a restore? | In manifests and change files | A record in the world, which backups would carry by themselves: no world would ever be idle, and every worker would depend on one partition |
| Which clock starts it? | The later of the leader's and the first worker's | One clock: if it were behind in an upgrade, all stored timers would wait for good |

**Costs.** An idle cluster writes one lock command, one log command and each store's witness file every 5 s. A complete outage does not count, so a ban ends later
by its duration, and a restored world resumes the bans of its backup. One fast monotonic clock speeds up the whole world, not only its worker. An upgrade under wrong clocks keeps that error once.

## Simulation

`WALL_CLOCK_STEP` moves one node or a whole role by up to 180 days, may restart the nodes, and may correct the clocks later. A seed fails if any store has trimmed its trail.
