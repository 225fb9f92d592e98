# hang-33: a node could decode no handshake until its restart

After a restore, one chunk store stayed in `recovering` for two minutes, until the test stopped it. It closed every connection with
`invalid Handshake: handle's method type (int,String,int,long)Object but found (int,String,int,long)Object`, or the same for `Release`.
That was one of about 60 starts with Temurin 25.0.3, Shenandoah, `-XX:TieredStopAtLevel=1` and `-Xshare:auto`. The fault was in no release.

**Cause.** `invokeExact` compares two `MethodType`s by identity, and relies on the JDK's weak table of interned types. This JVM had two
instances of one type. A [generated codec](../design/generated-codecs.md) creates its handles when it is derived, and a call site resolves its type at the first use.
Why the table lost its entries is unknown: 25 stress runs of that table and 100 short starts under the same collector lost none. Caffeine (issue 1111) and Jackson's
Blackbird (issue 142) report the same exception on other JVMs.

A codec reports any exception as malformed input, so the same fault in the codec of a row would have made a store report an intact copy as damaged.

**Fix.** No code calls `invokeExact`. Generated codecs use `invokedynamic` with a constant call site, whose type is compared once, with `equals`.
The other callers use `invoke`, which adapts a handle whose type is not identical.

**Test.** `DuplicateMethodTypeTest` empties the table in a child JVM, between the derivation and the first use.
