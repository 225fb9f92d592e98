# operator-6: Two leaks and a refused token type

Found by an independent, model-run tester, without a script.

**Symptom.** Deployed jars stayed open. A closing event loop leaked a connecting socket's buffer. Tokens with `typ:
application/at+jwt` were refused.

**Cause.** `InstrumentingClassLoader` read through the JDK's global cache of jar URLs. Only a channel's closing released
a socket's buffer. `JwtVerifier` did not accept the media type's prefix.

**Fix.** Each class loader opens its own jars, which close when it is collected. A closing loop aborts all sockets. The
verifier accepts the prefix.

**Cost and limits.** None measured.

**Test.** `PluginRegistrationTest.closesJarOnceItsRulesAreUnreachable`, `SocketGroupTest` and
`JwtVerifierTest.acceptsTypeWithMediaTypePrefix`.
