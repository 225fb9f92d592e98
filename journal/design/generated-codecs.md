# Generated codecs

## Problem

A profile of the standard load attributed 0.73 of about 12 cores to codecs. A record's codec was one composed method handle in a field, and a
sealed interface's was a loop over its variants with one shared call site. That is straight-line code only where the JIT compiler inlines all of it.
Nodes limit inlining to shorten their warm-up, crowded workers more so, and a new JVM runs C1 code for its first minute.

## Options

1. Keep the handles.
2. An annotation processor. It needs a build step in every module, and in every plug-in that uses `Codecs`. Not built.
3. Hidden classes that are nestmates of their records, with direct calls. That needs a lookup in the record's own module, which a plug-in's class loader is not. Not built.
4. One hidden class for each record and sealed interface, from `java.lang.classfile`. Its nested codecs, accessors and constructor are constants. Chosen.

## Measurements

`CodecBenchmark`: nanoseconds for one edit's request, reply and two deltas. Three alternating runs on six reserved CPUs of a busy machine, with
short iterations (3 x 0.4 s) and a pre-touched heap. Steal time was not recorded.

| JIT options | Decode, handles | Decode, generated | Encode, handles | Encode, generated |
|---|---|---|---|---|
| A node's (`FreqInlineSize=100`, `MaxInlineLevel=9`) | 530, 605, 591 | 551, 498, 509 | 438, 537, 466 | 445, 428, 424 |
| A crowded worker's (35 and 5) | 1,412, 1,462, 1,447 | 1,123, 902, 915 | 1,161, 1,161, 1,129 | 737, 716, 714 |
| C1 only | 3,173, 2,851, 3,110 | 2,402, 2,380, 2,441 | 3,263, 3,249, 3,217 | 1,611, 1,597, 1,569 |

By the medians, that is 14% and 9% with a node's options, where the runs overlap; 37% and 38% on a crowded worker; and 23% and 51% under C1.
Deriving the codecs of seven protocol classes takes 703-710 ms of CPU instead of 590-678, without a class archive.
The effect on a whole cluster was not measured. The estimate had been a third of the 0.73 cores; only crowded workers reach that.

The bytes are unchanged: `ReleasedFormatsTest` passed against a description from the earlier codecs. Lists and optionals still share one call site
for their elements, and `DeltaCodec` and `RequestsCodec` are still written by hand.
