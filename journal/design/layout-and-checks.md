# The tree's layout, the archives, and concurrent checks

## Problem

Release 0.3.0 had 31 modules in one directory. `cli` held the node's start-up, the operating commands, the test commands and all process tests,
so every server received the benchmark and the simulator, in an archive of 158 MB. The checks took 27 minutes on 32 cores: Maven compiled each module
with the linters, then ran its tests, and only then began its dependants. The process tests came last, and the web checks after them.

## Layout

The modules are grouped into `sdk`, `platform`, `servers`, `operations` and `testing`. `cli` became four modules: `node`, `cli`, `harness` and `system-tests`.
`harness` adds its commands through `CommandProvider`, so the same main class serves both archives.

- `assembly` was not merged into `node`. The simulator needs the first, and would have gained the launcher and a logging backend from the second.
- `NodeMain` stays in `cli`, with the reporting of failures that it shares with `Main`. Its name is also what operators' scripts find in process lists.
- The chunk store's subpackages had one cycle, through a constant of `RecordApplier`, which moved to `Checkpointer`.
- The trace hashes of seeds 1 to 3 were equal before and after. The simulator starts no process, so it missed that the move had rewritten the
  launcher's name of the main class. `ClusterCommandTest` found that.

## Archives

The harness is only about 1.5 MB of jars, and the peers of `compare` 22 MB. Most of the size was RocksDB's jar, with native libraries for 15 platforms in 92 MB.
RocksDB publishes a jar for x86-64 Linux alone, but none for AArch64, so `package.sh` rewrites the full jar with those two libraries.

## Checks

One run of 0.3.0's tests, with process and unit tests at the same time and other builds beside them (load average up to 77), gave these sums of the classes' times:

| Tests | Sum | Longest class | Elapsed |
|---|--:|--:|--:|
| Process tests, 8 at a time | 3,328 s | 288 s | 547 s |
| Unit and simulator tests | 2,149 s | 91 s | 464 s |

So no test had to be shortened, and a scheduler of single classes was not needed. Four Maven or npm processes now share one packaged tree:

- The `prebuilt` profile skips compilation. Without it, a Maven process that resolves jars where another resolved directories can see changed
  dependencies, and rewrite classes that running tests load.
- The linters compile into `target/lint`.
- Eight process test classes take 170 to 290 s, and the others under 130 s. Failsafe can order by duration only from a statistics file that each run rewrites,
  so those eight have a tag and an execution of their own.

The first concurrent run took 10 min 19 s, beside other builds that raised the load average to 170. Lint and the process tests each took just under 10 minutes of that.

Failsafe adds each execution to its summary file, also across Maven runs, so a test that had failed once kept failing the build. The POM now deletes that file first.

## Names

`Verdict` now means only that a node is slow. A replica's result of a command is a *decision*, a store's conclusion from a comparison an *assessment*, and the checker
returns a `CheckResult`. A *probe* goes to the lock replicas; the gateway sends *receipt requests*. The store that keeps a disputed copy is a *former holder*,
and `LogWitness` became `QualifiedPosition`. The trace hashes of seeds 1 to 3 were unchanged in a rehearsal of these renames.

The worker's tests could not move into the worker's module: they need the simulator, which depends on the worker, and Maven refuses that cycle even in test scope.

## Result

On an otherwise idle machine with 32 cores, the four stages took 9 min 37 s: 559 s for the process tests, 548 s for lint, 447 s for the unit tests. They saturate the cores,
with a load average near 100, so they expose races that the sequential run did not. Lint runs without the optimizing compiler, which is the next thing to try.

In that run, `RuleSuspensionTest.savesFastEditsAfterTimeoutsOfManyPlayers` found a fast caller suspended. It had passed in four earlier concurrent runs. The cause was not traced;
probably a looping call got no processor in time to obey its abort. The tests of that package are unchanged, and now run alone after the other stages.
